# Queries

## The problem

"Who talked to this address?" had no answer in 0.5.0. Cells could be read only by source, 64 sources a request, so the way round took 7,049 requests.
A query must be exact for one version from any node, bounded in time and memory, and must leave the rounds their cores.

## How it was measured

`bench/queries.py` and `bench/query_load.py`, on a Zen 5 virtual machine whose 32 cores had a load of 20 to 230. Queries run at a low priority, so their
elapsed times suffer more from that than DuckDB's do. **Processor time is the figure to trust.** DuckDB 1.5.1 sums the generator's own rows, and every answer agreed with it.

63M cells in 24 hours, four threads each, three runs in turn on seed 102, under a load of about 110. Each figure is the range of the runs' medians, in ms.

| Query | Cells found | Processor | DuckDB's | Elapsed | DuckDB's |
|---|---|---|---|---|---|
| One destination | 26 | 11 to 14 | 115 to 127 | 14 to 19 | 36 to 46 |
| One drawn by traffic, by source | 31,000 | 89 to 106 | 180 to 202 | 57 to 117 | 52 to 73 |
| The busiest, by hour | 483,000 | 108 to 123 | 192 to 210 | 85 to 94 | 59 to 66 |
| One source | 23 | 3.1 to 4.1 | 6.2 to 7.0 | 4.6 to 9.3 | 3 to 5 |
| 10,000, of which 10 occur | 512 | 39 to 51 | 335 to 367 | 40 to 80 | 100 to 128 |
| 10,000 that all occur | 1.3M | 433 to 468 | 898 to 965 | 193 to 327 | 237 to 309 |
| All cells, by hour | 63M | 197 to 241 | 175 to 214 | 95 to 126 | 48 to 69 |
| All cells, by port | 63M | 2,136 to 2,361 | 731 to 969 | 699 to 1,201 | 204 to 306 |

So twice DuckDB's speed is met, in processor time, for one destination and for lists. It is missed for the busiest destination (1.7 times) and for sums of everything.
Our times include HTTP and the parsing of the list, and DuckDB's include neither.

**The roofline.** A page that is read safely costs 0.55 ns a cell, and one column 0.3 to decode. The busiest destination is in every page, and takes 1.7 ns a cell, twice that.
Grouping takes 34 ns a cell, since each cell's keys are fetched and hashed. Sums by a file's own label numbers should take about 3. The next section has that.

### Sums as integers

Seed 103, four threads each, under a load of about 40. The old build, the new one and DuckDB ran in turn three times, both builds on one folder, and all answers agreed. Ranges of the medians, in ms:

| Query | Processor before | After | DuckDB's | Elapsed before | After | DuckDB's |
|---|---|---|---|---|---|---|
| All cells, by port | 2,078 to 2,319 | 376 to 407 | 992 to 1,024 | 560 to 717 | 108 to 189 | 256 to 266 |
| All cells, by hour | 199 to 224 | 90 to 111 | 209 to 232 | 53 to 67 | 28 to 52 | 57 to 59 |
| The busiest, by hour | 116 to 130 | 104 to 122 | 227 to 241 | 32 to 43 | 30 to 43 | 58 to 66 |
| One drawn by traffic, by source | 57 to 72 | 68 to 84 | 184 to 196 | 22 to 34 | 27 to 41 | 48 to 57 |
| 10,000 that all occur | 390 to 526 | 457 to 512 | 951 to 970 | 116 to 173 | 132 to 181 | 241 to 256 |
| One destination | 8 to 9 | 8 to 9 | 129 to 138 | 4 to 7 | 5 to 10 | 34 to 39 |

- **A block's small whole counts are added as integers,** which is as exact as `Sum` and takes vectors. That is the gain by hour.
- **A query grouped by one mode sums into an array by the label's index,** for the first 131,072 labels. That is the gain by port: 35 ns a cell became 6, and not the 3 that I expected.
  It goes by the store's indexes, since sums by a file's own numbers would have to be hashed once for every file and thread.
- **Up to six counts of a block are picked out singly,** and a column with one label is not decoded. Neither gain is larger than the noise. Without the second, sums by hour took 104 and 109 ms.
- **The cost:** a thread clears up to 2 MB for its array. That may be why the fourth row is slower, though the machine's load rose through each round too.

The busiest host stays at about twice DuckDB's speed, and this change hardly moved it. Copying, checking and opening the pages is about a third of its time, and decoding and comparing the one column another third.
Only an order by destination would avoid both. Queries of the history do not take these paths.

The benchmark used to take the busiest host of one hour. On this seed that was a port scan's victim, which is in few pages and took 13 ms. It now takes the busiest of all hours.

### A billion cells

`--entries 1440M` on eight threads, under a load of about 40. It is one run, begun about two minutes after a bulk load, and DuckDB was not run at this size.

| Query | Cells found | Median ms | Worst | Processor |
|---|---|---|---|---|
| One destination | 316 | 98 | 508 | 679 |
| One drawn by traffic, by source | 12,000 | 82 | 334 | 627 |
| The busiest, by hour | 3.6M | 197 | 203 | 1,856 |
| One source | 375 | 3.8 | 22 | 12 |
| 10,000, of which 10 occur | 4,800 | 106 | 312 | 938 |
| 10,000 that all occur | 14M | 644 | 1,292 | 5,438 |
| All cells, by hour | 1.01G | 660 | 752 | 5,961 |

One destination should take about 14 ms of one core in files, and 30 for the open hour. It took fifteen times that, which is what a pass over memory costs. So most hours were
probably not sealed yet, and the processor time may include the sealing. I did not check. Time it again on a node that has come to rest. A second try, under a load of 50, was stopped after 400 s with its rows still loading.

### Freshness

`bench/query_load.py -- --window 20M --rate 200k --seconds 45`, on one node of four threads, in turn.

| | p99 without queries | With | A query's median | Its worst | The list |
|---|---|---|---|---|---|
| First pair | 7.88 s | 2.86 s | 16 ms | 0.26 s | 0.09 s |
| Second pair | 1.42 s | 1.16 s | 8 ms | 0.09 s | 0.16 s |

The machine's noise is far larger than a fifth, so this shows no harm and proves no bound. An earlier pair at 50M cells, under a load of 230, gave 36 s without queries and 99 s with.
Queries of the history were not timed.

## Where the pages come from

| Option | For | Against |
|---|---|---|
| Hold every owner's snapshot for a minute, and scan again for each page | No limit on rows | A hundred pages are a hundred scans. A snapshot keeps each base that is rewritten meanwhile, and 400 analysts would hold every version |
| **Make the whole result once, and keep it on the asked node** | A page costs nothing, `total` and any order are free, and snapshots live for milliseconds | A limit on rows, and a `next` dies with its node |

Only the second was built. Its cost shows when someone asks for ten rows of everything, and gets 413.

Owners first hold their snapshots, and the query is then of the highest version that any of them named. A drill-down tries without a hold first, but a scan is too dear to repeat.
Owners send their rows in pieces that the asker pulls, so its memory does not grow with the number of nodes.

## Changes are counted one by one

A cell may lie in a file and have changes in several runs. Merging them needs one order of labels, which files lack. But a sum is linear: each change adds its new count and takes back its old one,
and does the same to the number of cells. So every run and page is scanned by itself. In doubles that would leave rounding behind, differently on each node. `query::Sum` therefore adds
exactly. Whole counts pay two comparisons for that, and the others go into an expansion. The expansions' memory is not counted against the limit.

## What each change gained

Processor ms at 63M cells on seed 101, in single runs.

| | One destination | By traffic | 10,000 that occur | All, by hour | All, by port |
|---|---|---|---|---|---|
| All cells in memory | 57 | 70 | 220 | 436 | 2,095 |
| Sealed cells in files | 21 | 211 | 1,033 | 627 | 2,991 |
| With the changes below | 8 | 97 | 450 | 237 | 2,300 |

I expected files to help every query. They made those that meet most pages three to five times slower. The runs between the changes were lost to a fault in my script, so each one's share is from profiles:

- **An idle node gave every freed buffer back to the kernel,** so each read of 128 kB faulted its pages in again. Faults and shootdowns were at least 15% of the time. A query now counts as work.
- **A long list skips the index,** whose lists were 7% and ruled out no page.
- **Keys are matched by a walk,** and no longer by a binary search each: from about 115 ms to 67 for the list.
- **A block whose cells all share a row is summed at once.** Only sums by hour, by source or of everything gain from it.
- **A thread keeps 131,072 rows,** up from 16,384, with which handing in the ports' rows was 7%.

## Cores

Queries run at the background's priority, in slices of 25 ms, so that they share its helpers with a refresh. A bucket gives them half of the threads over time, and a query's first 200 ms may
overdraw it. A read of the history mostly waits for other nodes, so a query for few hosts has 16 tasks there.

## What went wrong

- **The simulation found a crash at once.** A node with an empty disk was dealt a part of the history before it knew the cluster's settings. It now waits to hear of the version.
- **On a starved machine a small query got 413,** which no client retries. Running out of time now blames a query's size only if it has used a quarter of that time on a processor.
- **I read a null `history_start` as "no history".** It means that all is stored, so a cluster that had dropped its retention answered from the window alone.

## A client that hangs up

A soak on an overloaded machine got no answer to any of 41 wide queries. Its client gave up after 5 s and asked again, while each abandoned query ran on for up to 25 s, so the retries kept their own backlog.
The node that was asked now polls the client's socket between slices, and ends the query on all nodes. After 300 hang-ups on three nodes with 10M entries, a query of 0.1 s took 19 s before the change and 0.2 s after it, in one run each.
A hang-up cannot be told from a client that has closed only its sending side, so a query's first second is always granted.

## Three timed requests

These are single runs on one node, on a Zen 5 machine that had other work too.

| Request | Median | Worst | Command |
|---|---|---|---|
| One destination in a billion cells, on 8 threads | 98 ms | 0.5 s | `bench/queries.py --entries 1440M` |
| 10,000 destinations that all occur | 0.64 s | 1.3 s | The same |
| A decomposition of a million cells at rank 16, on 4 threads | 4.8 s | 5.2 s | `bench/campaigns.py` |

## By the clock, on cores of their own

A Zen 3 with 32 cores and no AVX-512. Each benchmark had its own cores, and up to four ran side by side. 63M cells of seed 122 on 8 threads. Figures are the ranges of three rounds' medians, in ms. The new build and DuckDB ran in turn, and the old build after them.

| Query | c23b973b | Rows found in batches | DuckDB |
|---|---|---|---|
| One destination | 6.4 to 6.8 | 5.8 to 6.3 | 18 to 24 |
| 10,000, of which 10 occur | 23 to 26 | 19 to 22 | 65 to 75 |
| One drawn by traffic, by source | 20 to 27 | 19 to 25 | 22 to 28 |
| The busiest, by hour | 32 to 37 | 26 to 33 | 32 to 39 |
| One source | 2.4 to 3.4 | 2.1 to 2.8 | 2 to 3 |
| 10,000 that all occur | 123 to 133 | 107 to 115 | 136 to 174 |
| All cells, by hour | 25 to 30 | 23 to 28 | 39 to 49 |
| All cells, by port | 99 to 102 | 83 to 94 | 148 to 175 |

So twice DuckDB's speed holds for the first two, and for no query that meets most pages. Processor time had flattered us there.

A profile had 44% of a long list in finding each cell's row, one cache miss after another. Cells now wait in batches of 256, and a single label takes one comparison and not two. I expected a third, and got about a tenth. The two were not timed apart, and sums by hour, which neither should help, moved nearly as much.

At 1.01 billion cells, on a node that had come to rest, one destination took 18 to 21 ms and 39 at worst. So the earlier 98 ms were most likely those of hours that were not sealed yet. A list of 10,000 that all occur took 0.55 to 0.71 s.
A destination drawn by traffic took 67 to 70 ms, and the busiest, with 3.6M cells, 0.31 to 0.34 s.

`bench/query_load.py -- --window 50M --rate 500k --seconds 60` had time for only one pair on each cluster:

| | p99 without queries | With | A query's median and worst | The list |
|---|---|---|---|---|
| One node of 4 threads | 0.78 s, and 0.82 in a further run | 0.81 s | 20 ms, 0.38 s | 0.17 s |
| Three nodes of 3 threads | 1.30 s | 0.94 s | 14 ms, 0.32 s | 0.08 s |

Both are within a fifth, but the second pair shows that runs differ by more than that.
