# Prices, budgets and spilling

This replaces [the estimate](memory-limit.md) and most of [the reserve for a minority](room-for-a-minority.md).

## The problem

Release 0.5.0 watched its resident size, remembered the greatest rise of a refresh, scaled that to its share, and multiplied it by what a failure would add. That took 36 constants and a file of lessons.

- A rise cannot be told from its cause. On nine machines one survey rose by 8 GB. After a restart each node held 0.9 GB of 12, recalled the rise, and refused for good.
- A large node's measurement says nothing about a small one, so three known issues of unequal nodes had no fix.
- Up to half of all memory waited for a failure. Full clusters peaked at 44 to 51%.
- Every entry on its way was priced as a new label. A load of 12.8 billion entries was refused five times, at 3 to 4.5 GB of 12.

## What the memory is

jemalloc's heap profiles at their peaks, before any change, in MB.

| | One node, an open hour of 125M cells | A node of three, 1.25M cells of a flood | A survivor of five, 143,000 new hosts at rank 16 |
|---|---|---|---|
| Runs | 1,490, for a store of 872 | 4 | |
| Packed rows and their indexes | 570, for about 100 | 150, for 35 | 25 |
| Dense matrices | under 50 | 370 | 120 |
| Batches on their way | 320 | | |
| **All** | **2,550** | **690** | **160** |

So each part is a small multiple of something that can be counted. The first design had rejected a formula because it "misses the versions and the refresh". Both follow the number of rows.

## The design

1. **A price from counts** (`intake/memory_plan.h`): bytes of cells, bytes of packed rows, labels, and rows. Nothing is learnt, so nothing has to be forgotten. The ledger records each member's room, and the cluster's room is a function of those.
2. **Budgets.** What a share leaves is divided among refreshes, flushes, surveys, saves and old versions. Old versions beyond theirs go to the files that pins already used.
3. **Spilling** (`base/spill.h`). A matrix, index or run of a MiB or more that would pass the limit is a shared mapping of a nameless file. Between work items the process hands those pages back to the page cache.
   So a price may be typical and need not be the worst case, and a failure's headroom can be disk.
4. **Known labels.** A node remembers one in 64 of the labels that it has seen admitted, and prices only the others as new.

| Considered | Why not |
|---|---|
| Cut the core down to the budget | A scan's targets all have one energy, so the whole component would go. A wrong fit is worse than a slow one |
| Spill every allocation, through jemalloc's extent hooks | The control log's small objects would then wait for the disk too |
| Any excess at all, now that it can spill | One step of a sweep reads one matrix at random and writes another. Those must fit, or each cell costs a page. They are under half of the dense copies, hence an excess of a half |
| A sketch of the cluster's distinct labels, for loads | Each label that a node meets in a load counts as a row of its own until the next version. That errs high on many nodes, where it costs an early refresh. A sketch would cost every round a kilobyte from each node |
| Seal the open bin when memory is short | Not built. Each round would then decode most of that bin |

## What each change gained

Nodes were filled until they refused. A largest minority was then killed, and the rest restarted without their model logs. One run each, on a busy machine. Peaks are resident memory, in shares of the limit, and include spilled pages while they are mapped.

| Cells; the peak when full; after the failure | Prices alone | With spilling and an excess of a half |
|---|---|---|
| New hosts, five nodes of 120 MB, rank 16 | 0.34M; 72%; 94% | 0.43M; 76%; 95% |
| Scans, three of 400 MB | 0.53M; 47%; 71% | 0.71M; 67%; 89% |
| The standard stream, three of 300 MB (0.5.0 stopped at 0.66M to 0.86M) | 0.88M, with 93% of the room used; 56%; 56% | 1.97M; 87%; 87% |

The last row's failure may not have caused a full refresh. In the first two, the memory with no file behind it stayed at 62 to 64% through the failure.

All together, on a quiet machine, three runs each in turn: a9c20b3c against the commit that describes the parts of the limit. Other work lies between them too, which made rounds quicker.

| 66 s of feed | Before | After |
|---|---|---|
| `spoofed-flood` at 200,000/s into three nodes of 2,000 MB: cells when full | 5.6M, 5.4M, 3.8M | 8.4M, 8.1M, 8.2M |
| Their highest peak | 51%, 45%, 44% | 80%, 81%, 80% |
| The standard stream at 1M/s into nine nodes of 1,000 MB: cells | 20M, 14M, 22M | 44M, 26M, 42M |
| The limit that they then said they needed, MB | 798, 815, 897, and the last refused | 408, 478, 439 |

Known labels and the budget of old versions were not measured alone.

## A tenth of the three billion

    tidecp bench --url URL --window 300M --retain-hours 24 --rate 400k --readers 20 --seed 6101

One node of four threads and 2,400 MB, under the heap profiler, on a machine with a load of about 80. It is one run, and passed its audit.
Cells and labels took 0.7 bytes a nonzero, and the latest rows 0.4. The process took 5.6 and peaked at 6.1, which is 73% of its limit and includes freed pages that it keeps.
The timed load met no refusal. Its p99 was 4.3 s. Labels do not fall to a tenth with the cells, so neither could the limit. **The three billion itself was not run here.**

## Wrong guesses

- **We priced dense rows by the rank.** At rank 16 a survivor reached 153% of its limit. Half of its heap was the search for holes, which held two columns for each of 32 scouts, twice. That now takes eight finds at a time, and scouts have a price of their own: 95%.
- **We gave every row all its dense copies.** A day of 300M cells has 2.7M labels. A node of 2,400 MB loaded it, and then refused with 700 MB resident, after a heap of 1,210 at most. The price now falls to a third as the cells for each row rise.
- **A new row is not always sparse.** Flows with no pattern took a node to 158% of its room once a refresh had filled the rows. It peaked at 89%. Three nodes of 300 MB reached **106%** with their mapped spilled pages, and 88% without them.
  We left the price, since the worst case would halve every large batch.
- **The test of overload had never overloaded anything.** Its refusals came from the old estimate. A shorter queue, and letting batches wait for memory, were tried on the way and undone.

## Small nodes, again

**A lone node of 600 MB is full while a third of it is resident.** A lone node has no failure to leave room for, so the obvious fix was to let it use the excess too. We measured first, on the standard stream at rank 32, one run each on a busy machine:

| Fed | Cells when full | Resident then | Peak |
|---|---|---|---|
| As fast as it would take them, with two threads | 4.7M | 194 MB | 427 MB |
| 200,000 entries at a time, each published before the next, with one thread | 1.95M | 221 MB | **582 MB** |

So the other two thirds are not spare, and more room would take the second case past the limit. We changed nothing. A real fix needs a search of a young tensor that takes less.

**We did not see the 106% again,** and had not kept its workload. The highest peaks of three nodes of 300 MB were 171 MB with 300,000 flows between new hosts, 230 MB when full of the standard stream,
and 280 MB with over 8M random cells among 180,000 hosts. That last run was stopped after ten minutes, before the cluster was full. It is now the issue's test. We tried no fix, since none could have been seen to work.

`bench/memory_cap.py` has still not been run with its control groups.

## What is left

- **Spilling has not run under a real control group.** The tests watch the resident size. Under a cap the kernel must write dirty pages out, and how slow a sweep then gets is unknown.
- Only blocks of `tensor::Buffer` and `tensor::Pages` spill. Packed rows, keys and messages do not.
- Spilled files do not count against `--disk-limit-mb`, and a disk that fails to read one back ends the process, as a crash would.
- The prices' factors were fitted to today's search. `verify` takes more than a refresh, and relies on spilling.

## The shares in 0.6.0

A node keeps within `--memory-limit-mb`, so that a control group does not kill it. Batches get 429 once the tensor fills the nodes' *room*.
`tidecp_needed_memory_bytes` is the limit at which that would be now.

| Part of the limit | Size |
|---|---|
| The program and the kernel's buffers | 30 MB and 5% |
| [Clients](../docs/api.md#limits) | 5%, and at most 1.2 GB |
| Searches, saves, queries and old versions | 12%, and the unused room. Old versions that do not fit go to disk |
| The room | The rest: for cells in memory, labels and rows, the copies that a refresh needs, and batches on their way |

Large arrays that would pass the limit *spill* to nameless files in the node's folder, and work on them is slower. So after a failure a node may hold half as much again as its room.
It then publishes what was acknowledged, and refuses more until its peers are back. That needs as much free disk as the limit, on a file system with `O_TMPFILE`, such as ext4 or XFS.
A cluster uses only the room that lets it outlast any minority in this way: all of three nodes', 90% of five, 83% of nine, and less if the disks are short.

A batch that would not fit even an empty cluster gets 413: send it as smaller batches, as `ingest` does by itself.

Tiles are shared evenly, so the smallest node that has any bounds all others. It loses its tiles once the others can hold more without it, and the log says so. It still votes and stores fragments.
If only such nodes are left, they refuse batches until a large one is back.

A removal gets 409 if the other nodes lack the memory for that node's tiles and for a later failure, or the disk to store its fragments anew. Going from four nodes to three, each stores half as much again, and up to a few hundred MB of that lie beside the old.
