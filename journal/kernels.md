# The kernels

## The problem

Refreshes are most of a node's work, and MTTKRP is their largest part. The target was an exact ALS sweep three times as
fast as ALTO's float build. The first kernel gave 2.0 to 2.5, and the second 2.1 to 2.4 on a quiet machine.
[The third round](#the-third-round) and [the fourth](#the-fourth-round) made today's code, and [the figures of 0.3.0](figures-of-0.3.0.md#beside-other-cp-programs) are of that code.

Every figure here is from an AMD EPYC (Zen 5) virtual machine with 32 cores that was busy with other work. Runs
alternated, and all are listed.

## Choices

**One loop over sorted, packed cells, for every mode.** SPLATT keeps an index for each mode, at 79 bytes a nonzero, and
was the slowest here. An earlier study had measured a plain loop over sorted coordinates at 10-13 ns a nonzero a mode, against
ALTO's 18-22. Our first took 6-7 ns at rank 32, of which unpacking is about 1.

**Lanes, not locks or whole copies.** Each lane copies only the first 8 MB of output rows, which are the hottest
because labels are numbered as they appear. Cells of later rows are posted to the row's one owner. The order
of every sum is fixed, so a result repeats bit for bit.

**Mode 0 by ranges.** Runs are sorted by source, so there each thread takes ranges of rows, and nothing is copied or
posted. That pass became 3.5 times as fast on 8 threads. Lanes remain for when one slice is too heavy for a range.

**One pass for port and time.** The commonest 16 ports have nine cells in ten. For the ports that a sample names twice, the
time mode's pass sums by (port, time), and both MTTKRPs follow from the sums. Other ports' cells are marked, with a bit
each, and only they are unpacked again. A sweep reads the cells three times, not four.

**A sieve on one mode.** A bit for each row of the mode with most zero rows, chosen from a sample, drops 27-50% of the
cells of real refreshes. They are the ones that miss the cache. Dense factors pay only for the sample.

**Floats, spilled into doubles at random.** Double output rows would double the traffic that already limits the loop.
Instead, about one cell in 2,048 moves its row into a double. A row of 3.2M equal terms comes out within 5e-5.

**Dense products skip zeros.** They took 40% of a refresh, on factors with about one nonzero in a row of 32. Each band of
32 rows is now scanned, and multiplied from a list if under a sixth of it is nonzero.

## What was tried

Nanoseconds a cell a mode, at rank 32 on 20M nonzeros of the standard stream, on one thread:

| Variant | ns | Verdict |
|---|---|---|
| First loop: prefetch every row, no branches | 9.5 | 60 instructions a cell, a third of them to prefetch |
| Prefetch only cold rows, in bursts; hold a repeated output row | 7.6 | The holding was kept |
| The same with no prefetching | 13.6 | |
| The same with every row forced into the cache | 4.9 | The floor for this loop |
| Values from a float table; no prefetch list for small modes | 6.6 | The table was kept |
| Multiply rows that a whole block shares only once | 7.3, beside 6.6 without | Dropped. Stalls on cold rows dominate |

**Skipping cells whose rows share no component** was expected to gain a large factor, since 70-90% of host rows are
zero. But the nonzero rows are those with the most cells: 50-60% of cells passed the masks at rank 32. On the factors of
real refreshes (`fit_study`, over 10M nonzeros, 58 paired calls) it gave 8.12 ns against 8.11 at rank 32, and 5.6 against
5.9 for 16 scouts. Added in 8da16c8, removed in 508cfd4. Counting the causes later showed that the destination alone
rejects nearly all that the masks did, which led to the one-bit sieve.

**Posting** first copied every cell of a mixed block into the owners' blocks, and took a quarter of all CPU time on 8
threads. Splitting with vector compression and posting only the cold cells replaced it in cb0d684. Dealing neighbouring
stretches to different lanes then gained about a tenth. On 8 threads the destination mode still takes twice the
CPU time of the source mode.

## The second round

The kernel of 927c06b and the new one were linked into one program, and called in turn on the same arguments. CPU
nanoseconds a cell on one thread, old and new, at a load average of 30 to 40:

| Factors | Width | Source | Destination | Port | Time |
|---|---|---|---|---|---|
| Dense, from a random start; 20M nonzeros | 32 | 7.1, 6.3 | 7.3, 6.5 | 7.6, 1.1 | 7.3, 9.4 |
| Of real sweeps (`fit_study`); 5-10M nonzeros | 32 | 8.5, 6.7 | 9.2, 8.2 | 8.9, 0.3 | 8.6, 7.1 |
| Of real scouts | 16 | 7.5, 4.0 | 7.4, 5.3 | 7.7, 4.8 | 7.1, 4.3 |

That is 1.26 times as fast for a dense sweep, and 1.6 times for the product's sweeps and scouts.

What limits it is cold rows. About 0.45 a cell are fetched, a bare loop of random prefetches takes 2.8 ns a row, and that
time adds to the arithmetic's 3 ns instead of hiding under it. The likely cause is page walks, but the machine gives no
counters. So these changed nothing that could be told from noise, or lost:

- Holding the source's row in registers, a loop by (source, destination, port) fiber, and a table of port rows times time
  rows. All were tried on unpacked blocks in a scratch program, and none beat the plain loop in every mode.
- Bursts of prefetches every 16 or 32 cells, and lists of cold rows built from bit masks.
- Prefetching every row from the inner loop. It ties with the lists and is much shorter, so it replaced them in 1374dde.
- Plain loads in place of the sieve's gather.

One unpinned pair of runs of the new kernel, at a load average of 41, gave ratios to ALTO of only 2.3 on one thread and 1.9
on eight. Rank 128 on one thread is the weakest case, at 1.8.

Not tried, and the likeliest ways to the target: sorting cells in blocks of destinations, as ALTO's order does in effect;
solving each source within the pass of another mode; and numbering labels by frequency, which by a count of the standard
tensor would spare a third of the cold fetches. Each changes how cells are stored or how a sweep is shared among nodes.

## The third round

**Had the code become slower?** bdcd528 had measured 2.6 to 3.6 times ALTO, and release 0.2.0 only 2.1 to 2.4. Run at the
same time on two cores, the first took 0.63, 0.86 and 0.92 s a sweep and the second 0.73, 0.72 and 0.78 s, with the same
fits. So it had not. A busy machine slows ALTO more than it slows us, and flattered the first figures.

**What the profile showed**, at rank 32 on the standard tensor:

| Found | How | Remedy |
|---|---|---|
| The shared pass was never used. The port mode cost a whole pass, in both commits. | Times by mode. Labels are numbered in the file's order, in which the first 340 ports have only 77% of the cells, and the rest overflowed the room for those set aside. In a stream's order it is 90%, still near the limit. | Choose ports from a sample, and mark the other cells. There is no limit to overflow, and a bit a cell replaces up to 3 bytes. |
| The loop was bound by loads more than by cold rows, against the second round's guess. | With every row in the first cache it still took 3.5-4 ns of 5.5. A row of 32 floats costs about 2.6 cycles to read. | Read a source's row once for its cells (it changes at 4% of cells). Where fibers are long, as in 44% of cells, read only the time row for each cell. |
| The benchmark had its own sweep, without the product's passes over the rows. | Through `Als::sweep`, sparsifying, the inner products and a spare matrix cost 36 ms more. | The benchmark now calls `Als::sweep`. One pass over a band of 32 rows solves, sparsifies, and adds to the Gram matrix and both inner products. |
| Page faults took 20-46 ms of CPU in each destination pass on 8 threads. | `perf`. jemalloc 5.3 makes arena 0 before it applies `oversize_threshold:0`, so that arena unmapped each block of 8 MiB or more as it was freed. | Set that arena's threshold by `mallctl` (6142b6f). Nodes had the same fault. |
| With AVX2 a row's two lines were fetched in separate loops. | A quiet AVX2 machine gained only 1.3 times from the rest (1.36 1.58 1.56 s to 1.24 1.10 1.27 on one core; 0.35 0.33 0.35 to 0.26 0.23 0.26 on eight). | Panels of four vectors: 8% off the MTTKRPs, with AVX2 forced on the usual machine. |

Old and new kernels were linked into one program and called in turn. Medians in ms, at load averages of 100 to 350:

| Factors | Threads | Source | Destination | Port | Time | All |
|---|---|---|---|---|---|---|
| Dense | 1 | 124, 115 | 137, 121 | 133, 36 | 167, 142 | 565, 414 |
| Dense | 8 | 32, 33 | 99, 88 | 45, 21 | 59, 41 | 227, 182 |
| 15 in 16 later host rows zero | 1 | 112, 97 | 71, 64 | 8, 17 | 83, 74 | 278, 250 |
| 15 in 16 later host rows zero | 8 | 28, 25 | 43, 35 | 5, 10 | 30, 21 | 106, 89 |

So a refresh, whose factors are sparse, gains much less than the benchmark. There the sieve left few cells to set aside, and
reading them again is the slower way. We kept it for its memory, and because it has no cliff.

**The destination mode on 8 threads** is still the weak part: 2 to 3.5 times as fast as on one, where the source mode is 4 to 6.
Posting adds about as much CPU time as the pass itself takes: to send, to unpack again, and to fetch a source's row in most of
the 8 owners. Milliseconds for the pass, each design beside the one that was kept, which is in brackets:

| Design | ms | Verdict |
|---|---|---|
| Waves with a barrier after each, of 128K cells a lane | 87, 81 (68, 69) | One slow thread holds up each wave |
| No posts: every owner scans every block, and unpacks its own cells | 62, 78 (50, 64 with waves of 256K) | Less code, but its cost does not fall with more threads. Added in 06a373a, removed in 5c4ab35 |
| Copies of four times as many rows | 76, 89 (55, 56) | With barriers |
| A whole copy for each thread, as in ALTO | 89, 119 (55, 56) | 660 MB to zero and add up |
| Waves of 16K and of 256K cells a lane, not 64K | 89, 74 and 63, 65 (68, 69) | The larger needs four times the memory |

**These gained under 3%, and were dropped:** values by shuffles in place of table look-ups; a table of bytes in place of the
gather for ports; prefetching into the second cache, or without keeping; a third loop for cells with no shared source; choosing more
ports by votes of blocks; reducing fibers without branches; and alternating hot and cold blocks. Lists of cold rows to prefetch
took twice as long. Prefetching one line of each row, not both, also doubled the time, and leaving out the ports' rows added a third.
Plain loads in place of the sieve's gather now do gain, 14% on sparse factors.

**Not built.** Solving each source within the time pass would spare one of three fetches of each cold row. But a source's cells
lie in several runs, so a range small enough for the cache is a few dozen cells of each. Storing cells in blocks of destinations
would spare most of the fetches and all the posts. It would cost the order by source that look-ups and mode 0's ranges rely on.

## The fourth round

**A first picture** of the third round's code (a8d165e), at rank 32 on seed 1, one run each: 0.35 s a sweep against ALTO's 0.86-0.92 on
one core, and 0.080 against 0.21-0.22 on eight. That is 2.5 and 2.7 times. Those were the day's shortest times for both programs, though the load
average was 58. Ninety minutes later, with the virtual machine idle, our sweep on one core took 0.65 s, and a loop of multiplies ran 10-20% slower. So the
host's other guests seem to matter more than our own load. ALTO on eight threads suffers more from contention than we do, and gave 3.3 to 4.3
in the final runs. With this round's 4% the first picture would be about 2.8 (an extrapolation), so that target is not safely met.

**Where a sweep's 365 ms go** on one core, found by leaving out the inner loops, and by forcing all rows into the first cache:

| Unpacking, laying out terms and zeroing | Inner loops, were all rows cached | Waiting for rows | Solves and Gram matrices |
|---|---|---|---|
| 120 | 130 | 70 | 45 |

The dense products run at the processor's peak. No part is large enough for tuning to find the fifth that one core lacks. That needs a pass fewer, as under
"Not built" above.

**Kept:**

- Fetching now follows the blocks that are chosen (16cf970). It used to fetch the third block on, so it missed after each gap
  and at the start of each stretch. With no fetching of blocks a sweep takes a fifth longer. The solve's rows are now fetched into the first cache, not the second.
- A block's columns are unpacked in one call, and small counts become values by shuffles (f6359a1).

Old and new ran in turn, in random order, for 56 to 200 sweeps each. The table has the median of new time over old. Two copies of the old code differed by 1-2%.

| Tensor | Factors | 1 thread | 8 threads |
|---|---|---|---|
| 20M nonzeros, seed 1 | Dense | 0.97 | 0.95 |
| 8M nonzeros, seed 777 | Dense | 0.95 | 0.97 |
| 8M nonzeros, seed 777 | Sparse, as in a refresh | 0.95 | 0.98 |

A fixed order seemed to flatter whichever ran later, by up to 5%.

**Dropped.** These were tried behind switches, and not committed:

| Variant | Result |
|---|---|
| Fetching rows 16, 32 or 64 cells ahead, not a whole block | 36%, 17% and 1% slower |
| Steps of two blocks | 7% slower on eight threads |
| A list of cold ports to fetch | 5% slower |
| Shuffles or plain loads for the ports' pairs | No gain |
| Keeping each lane and owner on one thread; larger copies or waves; more lanes | Within 3% each. Smaller copies or waves lose 5-10% |
| A loop without groups for posted cells, fetching for writing, and spreading the sources' fetches | 0-4% together |

## The peers at their best

Release 0.2.0 claimed 4.5 and 7.1 times ALTO-stream. **Those figures were against its slower model**, spCP-stream, and without huge pages. Its plain
CP-stream reaches the same fit to six digits. Seconds for the 20M entries of seed 1, at load averages of 30 to 45:

| ALTO-stream | 1 core | 8 cores |
|---|---|---|
| spCP-stream | | 46, 45 |
| spCP-stream, huge pages | 172, 163 | 36 |
| CP-stream, huge pages | 67, 68 | 24 |

One run of spCP-stream built with `-ffast-math` took 114 s on one core; that flag did not help CP-stream or ALTO. Huge pages gain ALTO about a
tenth. OpenBLAS chooses its AVX2 kernels on this processor, and forcing AVX-512 gained nothing. SPLATT's other layouts and its tiling were no faster.
ALTO does not compile with 32-bit indexes. Its corrected float build agrees with its double build to four digits of the fit after four sweeps, at ranks 16, 32 and 128.

**So the stream on one core misses its target.** It has a flat profile. At 31fb497 (`bench --nodes 1 --threads 1 --preload 0 --entries 20000000
--rate 0 --readers 0 --seed 33`, load average 50) it took 49.4 s, 42% of it in 23 refreshes and checkpoints. The kernel's zeroing of pages took 8%, merging runs 4%,
gathering rows 4%, and no other function over 3%. In a second profile all MTTKRPs took under a tenth. Side by side, one run each:

| Design | Seconds | Verdict |
|---|---|---|
| The default | 55.0 | 27 versions |
| Never returning freed memory (`MALLOC_CONF=dirty_decay_ms:-1`) | 48.3 | 233 bytes a nonzero in place of 36. Returning it after 10 s gained nothing in two other pairs |
| Refreshing only as the tensor triples (`--bulk-load`) | 37.0 | The same fit, 0.484, but 5 versions, 7 s or more apart: no default for a stream |

## The second kernel beside the peers

The figures of release 0.2.0 (8857134), on seed 1, with no huge pages for the peers. Each is the peer's median time over ours, for one set of three runs:

| Rank | ALTO, 1 core | ALTO, 8 cores | SPLATT, 1 core | SPLATT, 8 cores |
|---|---|---|---|---|
| 16 | 2.8 | 2.6 | 9.0 | 5.3 |
| 32 | 2.3, 2.4, 1.8 | 2.3, 2.1, 2.3 | 7.3 | 8.6 |
| 128 | 1.8 | 3.2 | 5.7 | 6.0 |

On the stream tidecp took 315, 373 and 394 thousand entries/s on one core, and 2,222, 2,353 and 1,905 on eight. spCP-stream took 64, 82 and 106, and 313, 309 and 317.

## The first kernel beside the peers

`bench/peers/compare.py`, seconds a sweep in three runs, and the peer's median over ours. Both tensors have 20M nonzeros.
*Standard* is 30M entries of the standard stream, and *Zipf* is from `bench/peers/zipf_tensor.py`. The peers are float builds by
gcc 12 for this processor, with OpenBLAS. ALTO is specialised for each rank, and corrected in two places: a buffer of
doubles that garbled its Gram matrix, and its norm, which it summed in float.

With a load average of 22 to 27:

| Tensor | Rank | Threads | tidecp | ALTO | Ratio |
|---|---|---|---|---|---|
| Standard | 32 | 1 | 0.67 1.02 0.66 | 1.14 1.42 1.34 | 2.0 |
| Standard | 32 | 8 | 0.37 0.28 0.32 | 0.74 0.84 0.47 | 2.3 |
| Zipf | 32 | 1 | 0.75 0.82 0.77 | 2.40 1.85 1.95 | 2.5 |
| Zipf | 32 | 8 | 0.27 0.26 0.25 | 0.73 0.65 0.48 | 2.5 |

Earlier, before stretches were dealt, with the load average swinging between 20 and 155. These show little but the order:

| Tensor | Rank | Threads | tidecp | ALTO | Ratio | SPLATT | Ratio |
|---|---|---|---|---|---|---|---|
| Standard | 16 | 1 | 0.52 1.56 0.41 | 0.80 0.97 2.38 | 1.9 | | |
| Standard | 32 | 1 | 0.78 1.58 0.61 | 1.81 3.89 1.02 | 2.3 | 5.4 10.6 4.5 | 6.9 |
| Standard | 32 | 8 | 0.54 0.69 0.64 | 1.24 1.21 1.56 | 1.9 | 6.5 6.6 4.0 | 10 |
| Standard | 32 | 8 | 0.25 0.19 0.27 | 0.44 0.58 1.65 | 2.4 | | |
| Standard | 128 | 1 | 5.96 2.55 2.79 | 8.36 3.71 4.38 | 1.6 | | |
| Zipf | 16 | 1 | 0.56 0.45 2.03 | 1.30 1.54 2.50 | 2.8 | | |
| Zipf | 32 | 1 | 0.79 0.89 0.63 | 3.13 3.65 1.55 | 4.0 | 18.6 6.8 5.1 | 8.6 |
| Zipf | 32 | 8 | 0.32 0.37 0.73 | 1.08 2.42 1.87 | 5.1 | 5.4 6.6 3.8 | 15 |
| Zipf | 32 | 8 | 0.23 0.17 0.21 | 0.46 0.46 1.35 | 2.2 | | |
| Zipf | 128 | 1 | 7.45 3.34 3.45 | 7.45 6.34 6.72 | 1.9 | | |

Fits after four sweeps at rank 32, each from its own random start, were 0.397, 0.411 and 0.445 on the standard tensor
(tidecp, ALTO, SPLATT), and 0.082 for all three on Zipf.

ALTO-stream (spCP-stream, rank 32, one thread, under the heavy load) took the standard tensor at 106,000, 84,000 and
122,000 entries/s, with a fit of 0.388.
