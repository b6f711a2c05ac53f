# Release 0.4.0 beside ALTO-stream

[ALTO-stream](https://github.com/jeewhanchoi/ALTO-stream) is a streaming CP program for one machine. On the standard stream at rank 32, tidecp
has the better fit, and misses both of its targets for speed.

| Cores | Target | Measured | Fit, tidecp | Fit, ALTO-stream |
|---|---|---|---|---|
| 1 | 5 times as fast | **Missed**: 3.6 times | 0.302 | 0.254 |
| 8 | 15 times as fast | **Missed**: 5.4 times | 0.303 | 0.254 |

## What each program does

Both get the same 20M entries, from an empty start.

- **tidecp** is one node. It takes each entry over HTTP, logs it durably, sums repeats, refreshes the model and publishes
  versions. It takes this stream for [a backlog](../docs/operations.md#loading-a-backlog), so it fits a model of the first batches and one of them all, and leaves its checkpoint and its full count of findings
  until afterwards. The clock stops at the version that covers the last batch. On eight cores it shares them with the load generator.
- **ALTO-stream** gets the 14M cells that those entries sum to, as hourly slices, and fits a model after each. Only its work on the slices is timed: not reading or sorting
  the file, nor computing its fit. It stores and serves nothing.

This measures loading a small tensor, where tidecp spends about half of its time in one full refresh. [The steady state](../docs/performance.md)
is a different load.

## The runs

    python3 bench/peers/compare.py stream stream.tns --entries 20000000 --threads 1 8 --alto-stream path/to/ALTO-stream/cpd64

The programs ran in turn, pinned to the same cores of a virtual machine with 8 AMD EPYC (Zen 5) cores, on a shared host. The 8 hours (`--hours 8`) ran on a second such machine. A ratio is of medians.

| Hours | Cores | tidecp, s | ALTO-stream, s | Ratio | Fit, tidecp | Fit, ALTO-stream |
|---|---|---|---|---|---|---|
| 24 | 1 | 24.4, 15.2, 24.3 | 86.4, 90.9, 87.4 | 3.6 | 0.300-0.303 | 0.254 |
| 24 | 8 | 5.4, 7.6, 5.0 | 28.9, 27.5, 28.9 | 5.4 | 0.301-0.303 | 0.254 |
| 8 | 1 | 22.2, 16.0, 17.6 | 52.5, 63.0, 56.4 | 3.2 | 0.333-0.334 | 0.270 |
| 8 | 8 | 5.5, 5.5, 6.8 | 18.8, 19.9, 20.1 | 3.6 | 0.333 | 0.270 |

ALTO-stream pays for every row at each slice, so the same entries in fewer hours suit it better. tidecp's search is randomised, and the number of its sweeps differs twofold between runs.

## How the peer was set up

- It is built by gcc 12 for this processor and this rank, with the OpenMP build of OpenBLAS 0.3.34, and runs in doubles with huge pages and `OMP_PROC_BIND=true`.
  With the pthreads build it takes 1.7 times as long on eight cores.
- It runs CP-stream, the faster of its two models. In an earlier run spCP-stream reached the same fit in 219 s on one core, and 49 s on eight.
- For the 8 hours, its fit was recomputed from its factors with NumPy, and agrees to four digits. tidecp's is recomputed by the benchmark.

[bench/peers](../bench/peers/README.md) has the script. It also times an exact ALS sweep beside ALTO and SPLATT, which was last done
[for 0.3.0](figures-of-0.3.0.md#an-exact-als-sweep).
