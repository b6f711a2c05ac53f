# Whether the gain is general

## The problem

The redesign was tuned on one stream at one rank. `bench/workloads.py` runs thirteen other loads on it and on 0.3.0, in turn, so that a
loss elsewhere shows while it can still be mended. [The manual](figures-of-0.4.0.md#other-loads) has the table.

- **Each rate is fixed, at one that 0.3.0 sustains.** A cluster that falls behind makes fewer and larger rounds, which flatters it. The
  price is that a low rate weighs the fixed costs more: the readers, and rounds that are paced by the clock.
- **Tensors are small**, so that one program takes ten minutes. The same ratio at a billion nonzeros needs a run of its own.
- **`tidecp bench` audits the generated loads.** It cannot send other data, so the script sends the real logs and generic tensors itself,
  and checks only their cell count.

## As the redesign landed

Thousand entries a second for each busy core, with the p99 freshness in seconds. Each is one run, on one of two virtual machines of
8 cores, with one node of six threads. The columns are in order of time.

| Load | 0.3.0 | e1e33e4 | ba8ada3 | f3ad8cc | 8bea5b0 | 1a16cf0 | 9827cb6 |
|---|---|---|---|---|---|---|---|
| Rank 32 | 102 (1.1), 103 (2.2) | | | 236 (0.7) | | | 193 (0.8) |
| Rank 16 | 119 (1.2), 113 (2.2) | | | 242 (0.7) | | | 240 (0.7) |
| Rank 128 | 45 (3.7), 45 (2.7) | | | 55 (0.7) | | | 50 (0.8) |
| No retention | 111 (0.8), 109 (0.9) | | | 254 (0.7) | | | 227 (0.7) |
| 5-minute bins | 73 (0.3), 69 (0.3) | | 61 (0.6) | 99 (0.6) | | | 86 (0.6) |
| Backfill | 111 (1.2), 101 (1.1) | | | 205 (0.8) | | | 215 (0.7) |
| Hot destination | 101 (2.8), 109 (1.5) | 95 (10.3) | | 211 (0.6) | | | 194 (0.7) |
| Spoofed flood | 31 (2.1), 25 (3.1) | 22 (7.7) | 30 (3.0) | 34 (1.3) | | | 38 (0.3) |
| Real logs, wide | 73 (1.6), 71 (1.9) | 31 (23) | | | 38 (19) | 40 (18) | 55 (11) |
| Real logs, long | 115 (0.8), 113 (0.8) | 28 (26) | | | 47 (14) | 109 (1.7) | 52 (12) |
| Generic, 3 modes | 91 (1.2), 92 (1.2) | 118 (1.7) | | | 70 (3.9) | | 62 (6.5) |
| Generic, 5 modes | 86 (1.5), 86 (1.2) | 78 (2.0) | | 90 (3.1) | | | 87 (3.2) |
| Seconds for the backlog | 43, 47 | 59 | 42 | 38 | | | 32 |

The first column of new code has the cells by time bin and the waiting changes, but still sweeps as 0.3.0 did. Most of the gain came
between the second and the third, with [looks](looks.md) and cheaper surveys.

At ac0b4c1, which changed the search again, the wide logs gave 70 (6.4), the long ones 108 (2.2) and 3 modes 65 (4.9). On three nodes of two threads the
backlog took 49 s with 0.3.0, 74 s at 8bea5b0 and 52 s at 9827cb6.

Seconds for the 20M entries on which [the peer](peers.md) is compared:

| | ba8ada3 | f3ad8cc | 8bea5b0 | 9827cb6 | ALTO-stream |
|---|---|---|---|---|---|
| 24 hours, one core | 89 | 66 | 82 | 46, 44, 59 | 78 to 104 |
| 24 hours, eight cores | 9.5 | | 15.5 | 12.7, 8.9, 12.3 | 29 to 36 |
| 8 hours, one core | | | 99 | 38 | 64, 65 |
| 8 hours, eight cores | | | 16 | 10.1 | 22, 24 |

## Where the time goes

From `perf record -e cpu-clock -g` on the node.

| Load | Profile | Cause |
|---|---|---|
| Real logs, long (50568a7) | 89% in refreshes, and five sixths of that in random starts | A [crowded model](search.md) got up to 500 full sweeps once a fifth of the tensor was new. Nothing was published meanwhile, so the next refresh again found a fifth new. d15c15d allows them only when the tensor has doubled. One such search still stops versions for about 10 s, and whether it falls in the timed part decides the figure |
| Generic, 3 modes (e8f03e6) | 89% in refreshes. `Reading::read` itself takes 38%, most of it at the fetch of a block's header, and decoding 12% | Probably a cache miss for each of many small runs, since 2,880 time labels make many slabs. This is not confirmed, and not mended |
| Spoofed flood (f3ad8cc) | 23% page faults, 21% in row layers, 7% in finding the nonzero rows | A sweep's matrices have a row for every label, though most stay zero |
| 20M entries into an empty node of one thread (f3ad8cc) | 52% in 11 full refreshes, and about 20% in receiving batches, of which most were refused and sent again | The tensor is all new again and again. This is what [the peer](peers.md) is compared on |
