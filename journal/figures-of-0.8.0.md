# The figures of release 0.8.0

These stood in the manual, for the standard stream at rank 32. A figure in bold missed its target.

## One machine, beside 0.7.0

The two ran in turn, three times each, on 32 quiet cores, with seeds from 880501 to 880503. Every run passed its checks.

    tidecp bench --server PROGRAM --nodes 1 --window 300M --timed-hours 2
    tidecp bench --server PROGRAM --nodes 9 --window 100M --timed-hours 2

These time two hours of the window's eight, and the work that is owed after them. The ratio over a whole turn may differ.

| Nodes | At 1.5M entries/s with 400 readers | 0.7.0 | 0.8.0 | Target |
|---|---|---|---|---|
| 1 | Thousands of entries/s a core | 161, 191, 158 | **211, 250, 279** | 4 times 0.7.0's |
| | Freshness p99, s | 0.78, 0.83, 0.80 | 0.83, 0.76, 0.76 | 1 |
| | The preload, M entries/s | 5.4, 5.1, 5.4 | 7.4, 7.0, 5.0 | |
| | Peak memory, bytes a nonzero | 14.8, 15.1, 15.2 | **19.3, 20.5, 19.6** | A tenth more |
| | The same without the preload | 13.6, 12.4, 9.9 | **18.2, 19.9, 19.0** | A tenth more |
| | Peak disk, bytes a nonzero | 12.7, 12.3, 12.3 | 12.7, 12.4, 12.7 | A tenth more |
| 9 | Thousands of entries/s a core | 101, 110, 99 | **169, 156, 123** | 4 times 0.7.0's |
| | Freshness p99, s | 1.58, 1.22, 3.26 | 1.13, 1.16, **2.15** | 1.3 |
| | Peak memory, bytes a nonzero | 46, 51, 42 | **58, 58, 55** | A tenth more |
| | Peak disk, bytes a nonzero | 21.9, 22.4, 21.3 | 23.5, 24.2, 23.0 | A tenth more |

In one profile by `./dev bench stages` at 300M nonzeros, refreshes and checks took **1,160 ns** of an entry's 2,520, against a target of 250.

    tidecp bench --server PROGRAM --nodes N --preload 10M --rate 1M --seconds 25

| Nodes | A small tensor that grows fast | 0.7.0 | 0.8.0 | Target |
|---|---|---|---|---|
| 1 | Freshness p99, s | 14.5, 14.1, 13.3 | 1.14, **3.22, 2.17** | 2 |
| | Refusals | 800, 826, 662 | None | None |
| 9 | Freshness p99, s | 7.5, 7.3, 9.7 | **5.78, 2.81, 3.07** | 2 |
| | Refusals | 0, 0, 400 | None | None |

## A real feed's pace

    tidecp bench --server PROGRAM --window 40M --real-pace --seconds 240 --nodes 1 --threads 2 --readers 10 --seed 8831

The seeds were 8831 to 8833. The two releases' runs overlapped, on four cores of a busy machine.

| An hour in an hour | 0.7.0 | 0.8.0 | Target |
|---|---|---|---|
| Busy cores | 0.32, 0.32, 0.27 | **0.20, 0.20, 0.22** | A quarter of 0.7.0's |
| Peak memory, bytes a nonzero | 18, 21, 20 | **30, 25, 24** | A tenth more |

## The most that one machine takes

    tidecp bench --window 300M --nodes 1 --threads 28 --timed-hours 6 --rate RATE

On 32 cores, one node kept up with **4M entries/s, at a p99 of 3.6 s.** Offered 6M, it took 5M and fell behind, on a host that withheld some of its time. The target is 10M at 2 s, and no rate above 1.5M has been shown to keep 2 s. Each is one run.

## Forty-eight machines

[Where the time goes](where-the-time-goes.md#080-on-48-machines) has the method.

| 48 nodes on 48 machines, with 8 to 9 billion nonzeros | Measured | Target |
|---|---|---|
| Loading 11.7 billion entries, until they were published | 14 minutes | |
| Freshness, over 180 s at 1.5M entries/s | p50 1.0 s, **p99 2.0 s** | p99 1.5 s |
| Reads | p50 42 ms, p99 156 ms | p99 300 ms |
| Busy cores | **19.9** of 192 | 10 |
| Freshness, over 60 s at 5M entries/s | p50 1.7 s, **p99 3.7 s** | p99 2 s |
| Until a version, after a kill | **6.3 s** | 3 s |
| After the leader is cut off | **10 s** | 5 s |
| After a zone is cut off for 40 s | **60 s** | 10 s |
| After a restart of all | **49 s** | 15 s |

The two feeds passed their checks. The run with the failures ended before its checks did.
