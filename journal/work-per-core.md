# The work of a core in 0.6.0

The aim was three times the entries a core-second of 0.5.0, and four times on other loads. **It is missed by far, and real logs are slower than in 0.5.0.**

The builds ran in turn, three times each, on a virtual machine of 32 cores. Each row is one node. The cases of a set ran side by side on their own cores, and so shared the caches.
Figures are in 1,000 entries a core-second. Fits differed by at most 0.001, and every run that ended passed its checks.

| Build | Load | 0.5.0 | That build | Ratio of medians | p99, s: 0.5.0 | That build |
|---|---|---|---|---|---|---|
| c23b973b, before this page's changes | Wide logs | 36; 38; 34 | 25; 36; 22 | 0.69 | 14 to 18 | 19 to 26 |
| | Long logs | 68; 58; 50 | 57; 46; 52 | 0.90 | 1.9 to 6.1 | 2.8 to 8.6 |
| | Rank 128 | 34; 41; 34 | 35, once | 1.0 | 5.6 to 6.4 | 2.9 |
| | 5-minute bins | 69; 70; 80 | 127; 121; 116 | 1.72 | 1.2 to 1.3 | 0.8 |
| With them, on Zen 3 | Wide logs | 47; 37; 46 | 30; 35; 38 | **0.76** | 11 to 14 | 14 to 19 |
| | Long logs | 63; 78; 53 | 51; 46; 57 | **0.81** | 2.1 to 9.4 | 3.2 to 6.1 |
| | `tidecp bench --window 120M --nodes 1 --threads 8 --seed 6203` | 219; 223; 195 | 289; 298; 315 | 1.36 | 1.8 to 2.9 | 0.8 to 1.0 |

The other loads are those of `bench/workloads.py`, with seeds 6101 and 6202, and the logs of `one-host-72h`. All runs of wide logs fell behind.
Two of c23b973b's runs at rank 128 were ended by my limit of 100 s, within which 0.5.0's only just stayed. The window of 120M was not run before the changes, so its 1.36 cannot be set beside the [1.17 at 300M](gate-cost.md#after-the-redesigns).

## Each stage beside its limit

Nanoseconds an entry from `bench/stages.py`, one run each, on five cores of a very busy Zen 5. One node had a window of 300M at 1.5M entries/s.
Nine had 150M at 400,000, so their fixed costs weigh four times as much as at the full rate. The limits are estimates from bandwidth and cache misses.

| Stage | Limit | One node, c23b973b | Nine, c23b973b | Nine, 9058f965 |
|---|---|---|---|---|
| Probes and looks | 45 | 212 | 697 | 609 |
| Full refreshes, catching up and checks of hosts | 70 | 344 | 416 | 430 |
| Rounds and flushes | 50 | 230 | 573 | 506 |
| Apply and merge | 70 | 202 | 251 | 290 |
| Surveys | 15 | 421 | 508 | 570 |
| Saves | 5 | 103 | 457 | 411 |
| HTTP, readers, stripes and delivery | 60 | 140 | 734 | 823 |
| Messages, wake-ups, the model log and the rest | 0 | 171 | 1,207 | 1,316 |
| **All** | **315** | **1,822** | **4,842** | **4,955** |

The nodes' own clocks gave 2,065, 6,470 and 6,760. I did not find what the samples miss. Of the one node's surveys, 379 ns are one pass over all eight hours that fell into the timed hour.
**On nine nodes the changes gained nothing that one run can show.** Stages that I did not touch moved by a tenth or more.

## Why three times is out of reach

It allows about 750 ns on one node. Applying, saving, HTTP, quick surveys and the rest take 660 before any arithmetic of the model, which takes 790. The profile is flat: the largest function has 4%.

- **The model's cost is its number of passes.** A pass takes 2 to 8 ns a cell, after [four rounds of tuning](kernels.md). Fewer passes mean another gate, which would need its study again.
- **A cell in 4 bytes must be sorted, packed and unpacked,** once for its round, again for each merge, and again for its file. Late rows read a page each, which is 50 ns an entry.
- **Nine nodes pay for messages and for rows that all of them name.** Neither follows the entries.

## What each change gained

| Change | Before | After | Measured by |
|---|---|---|---|
| One source is found in a file by its number (9b5bc77a) | Surveys of wide logs took 11,800 ns an entry | 3,700, and 5,600 in a later run | Profiles, in which full refreshes took 9,600, 9,800 and 10,100 |
| A column's patches are unpacked once (21472197) | 30 to 37 ns a column; 61 to 75 with AVX2 | 26 to 29; 59 to 62 | A loop over made-up columns with 31 patches on average, three runs |
| Then vectors for AVX2's patches, byte shuffles for narrow numbers, and sums within groups of lanes (21472197) | The same 26 to 29; 59 to 62 | 23; 33 to 46 | The same, two runs. The three were not timed apart |
| A full survey sorts by the sources' ranks, fetches ahead, and builds only groups that could be a share (85aaf112) | 156 and 166 ns a cell | 117 and 111 | `survey_bench 16000000 8 1`, side by side. Not timed apart, nor from the first change to decoding |
| Busy hosts' bytes are fetched ahead (85aaf112) | Quick surveys 50 and 49 ns an entry | 35 and 28 | The same runs |
| Rows are packed by vectors (97bda554) | 57 ns an entry | 29 | The two profiles of nine nodes |
| The memory watch counts a sample of the rows (97bda554) | 85 | 57 | The same. It rests 100 times as long as it counted, so it now counts more often |
| A sieve samples in proportion to the cells (9058f965) | 27 | 5 | The same |
| A quick round fetches all of a cell's rows ahead (9058f965) | 19 | 17, which is noise | The same |
| A tally of times decodes two columns, not all (9058f965) | About 45 with 5-minute bins | Not measured | |

The first was a cliff. A survey reads a suspect up to five times, and real logs have many small suspects. Each read translated and hashed every source of a page, in every file.
The search now relies on a file numbering its sources in the order of their keys, as the writer does.

Decoding gained far less in place than in its loop. With AVX-512, `sealed_bench` decodes runs in 1.31 to 1.40 ns a cell, against 1.39 to 1.43, and its MTTKRPs did not move beyond their noise.
AVX2 was timed only in the loop. A pass over a file still takes about 1.3 times as long as one over runs, and twice as long if few hosts have rows.

## Why real logs are still slower

Wide logs, in ns an entry, one profile each:

| Stage | 0.5.0 | With the changes | Cause |
|---|---|---|---|
| Full refreshes and looks | 8,400 | 10,900 | Not traced. Most cells are now in files, and a file of several bins is read once for time and again for ports |
| Surveys | 2,800 | 5,600 | More rules. A suspect is still read from its files for each step, which is about 1,200 |
| Checks of hosts | 0 | 2,200 | The price of [rows that keep up](open-sums.md) |
| The rest | 1,600 | 2,700 | |

## Why one node's preload is slower

At 120M it took 42 to 47 s, against 32 to 37. One profile of each build's preload at 150M gave 1,070 ns an entry for c23b973b, and 859 for 0.5.0:

| Stage | 0.5.0 | c23b973b | |
|---|---|---|---|
| Full refreshes | 399 | 499 | They now tried an unfolding, which took 190 |
| Surveys | 49 | 116 | Those of beacons took 55 |
| Checks of hosts | 0 | 36 | |
| Apply, merge, saves, delivery and the rounds' thread | 247 | 225 | Sealing takes back most of what the table of counts gained |
| The rest | 164 | 194 | |

So it is more work, and I had wrongly suspected sealing. At rank 128, full refreshes are three quarters of a preload, and about an eighth of them is Eigen's small products and solves in 128-bit vectors.

## Wrong guesses, and what was left out

- **The reads of sources were the whole gap on real logs.** They were most of the surveys' time, but the ratio moved only from 0.69 to 0.76, and that of long logs fell. Runs differ by a third or more.
- **Finding a block's columns stalls on its own stores.** Its instructions show no such stall. Its time is spread over many callers.
- **Wake-ups explain the missing samples.** One node switched tasks 100,000 times in 44 s of processor time, which is about 2% at 10 us each. That run fell behind, and so had few rounds.
- Highway 1.0.3 seeds each large sort anew, which is the likely source of 16 ns an entry in `getrandom`. Avoiding it needs the library's internals.
- Elementwise work on rows in whole cache lines was written and dropped untimed, since no such function has over 1.4% of any profile.

The next steps, by size: end a full refresh with the sources' pass, so that it needs no check of hosts (93 ns on one node); count a sealed hour once in surveys; read a suspect once; and share the pass for time and ports in files of several bins.

## The last comparison

On a6230947, `--window 300M --nodes 1 --seed 7401` gave 287,000, 278,000 and 262,000 entries/s a core. Release 0.5.0 gave 207,000, 340,000 and 349,000, in turn with those.
**The ratio of the medians is 0.82.** An earlier comparison at this size had given 1.17, on another host and an older build. We do not know whether the seed, the host or the later changes made the difference.
So no gain is shown on the target's own benchmark.
