# What an entry costs on its way to the store, and in the kernel

## The problem

At a billion nonzeros an entry took 2.3 us on one node and 4.7 us on nine machines, against targets of 0.7 and 1.7. A profile of one of the nine
was flat. Only about half of its samples were in our own code. The rest were in the kernel, TLS, the C library and the allocator.

All machines here are virtual, with AMD EPYC cores. Two of one size can differ by half, and one varies by 15% within minutes. So a change is judged
by its share of a profile, by a count, or by programs that ran at the same time. Each figure is from one run unless it is a range.

## What each change gained

| Change | Before | After | Measured by |
|---|---|---|---|
| Freed pages are kept, in one arena (ed962e9, fd73bc1) | Faults and `madvise` are 9.1 to 10.4% | About 5% | Profiles of one node, three machines each. Both have one arena |
| Spare scratch buffers (4cfefbf) | The allocator is 6.0% | 2.0% | Profiles of one node at a billion, with other changes between them |
| Tiles of 5M cells, not 1.5M (29a96e6) | 717 ns in the store at 100 entries a tile and round | 551 at 625, and 491 at 2,500 | `store_bench --round 20000`, with 200, 32 and 8 tiles |
| Sealing spares late rows (73e56fb) | At the full load a closed bin was saved whole three more times | Its base keeps its stamp | A test. It was not timed alone |
| Digests and routing with vectors (675d1bf) | Digest 12 ns, dealing 28 | 2 and 12 | `store_bench` |
| The search for an entry's owner takes no branch (675d1bf) | 77 ns | 15 | Profiles of one of nine machines |
| A sender writes its own message, and the control log steps on the thread that received one (b18844f, 575d426) | The control lane's thread wakes 330 times a second | 150 | Context switches on one of nine machines |
| One node merges top labels (826042b) | About 2,000 messages a second on nine nodes | At most two fetches for each node and version | A count of messages by kind, and a test |
| A reader's beat goes to a quorum (5e42e85) | 16 messages each 15 ms; p50 10.8 ms | 8 each 7 ms; 7.8 ms | Nine local nodes, on a busy machine |
| Patches are unpacked in registers | 220 ns to decode a sealed block | 196 | The best of 200 passes, side by side |
| Lookups fetch further ahead (84e9a6a) | 275 ns to apply an entry | 254 | `store_bench`, side by side |

Reading TLS records ahead (e6a7708) and waking a loop's helpers by a tree (8260acc) were not measured alone.

Larger tiles, kept pages, the vectors and the fewer wake-ups, together with changes to flushes and loads, took nine machines from 213,000 to 273,000 entries/s a core, and their load
from 4.3M to 7.2M entries a second. [The manual](figures-of-0.4.0.md#a-billion-nonzeros) has the final figures.

## Page faults

An earlier trial had kept freed pages for 10 s and gained 12% for more memory, so the plan was to reuse buffers by hand. Nine settings of the
allocator, on nine machines at once, showed something better. One node, `--window 150M`, with and without `lg_extent_max_active_fit`, which made no clear difference:

| Arenas | Freed pages stay | Faults, % of samples | Peak, bytes a nonzero |
|---|---|---|---|
| 4 | 1 s | 12.5, 14.2 | 17.2, 16.3 |
| 4 | 10 s | 9.7 | 16.3 |
| 4 | 60 s | 7.4, 7.6 | 19.7, 17.8 |
| 1 | 1 s | 11.2, 11.5 | 16.1, 15.9 |
| 1 | 10 s | 10.0 | 14.9 |
| 1 | 60 s | 2.2, 4.4 | 17.2, 15.8 |
| 1 | For ever | 2.4, under 0.5 | 16.5, 20.7 |

The large allocations belong to jobs that come 5 to 40 s apart, so 10 s saves little. With several arenas each keeps its own high mark, and those add up.

I took the first run that kept pages for ever to mean that the peak does not rise. It does. At `--window 400M`, on three machines each:

| One arena | Faults, % | Peak, bytes a nonzero |
|---|---|---|
| 1 s | 7.8 to 9.0 | 10.6 to 10.8 |
| 60 s | 3.2 to 4.9 | 11.2 to 11.7 |
| **60 s, but given back whenever the node sets a record** | 4.0 to 4.6 | 10.3 to 10.7 |

Sealed bins are mappings of their own and cannot use the kept pages, which is the likely cause. A record can still creep up by what a node allocates between two looks.
So a node that needs 85% of its limit goes back to 1 s.

A soak then showed small nodes' memory creeping up for ten minutes, with no leak. The kernel makes a large page whole again if any of it is in use, so resident
memory tends to all such pages together. We counted those from `/proc/PID/pagemap`, for three nodes with 3M nonzeros after 75 s:

| MB | Resident | If every large page were whole | Peak |
|---|---|---|---|
| Before (4a47001) | 654 | 1,166 | 984 |
| Pages kept | 1,094 | 1,186 | 1,176 |
| The same, with `lg_extent_max_active_fit:64` | 1,058 | 1,214 | 1,203 |

So the bound is the same, but a node now goes to it, and these small ones peak a fifth higher than they did. Other changes lie between those builds too. The last setting was taken out again.

One arena has one lock for large blocks. It cost the store 8% on twelve threads, and most of the allocator's time was for scratch columns of 32 to 512 KiB.
Raising `tcache_max` gained nothing, probably because those are asked for with an alignment. Such buffers now have four short lists of spares.

## Tiles

A tile held at most 1.5M cells, and `store_bench` had always run with 32 tiles and large rounds. But a billion nonzeros made a thousand tiles, and the full load 27,000,
each of which gets about 90 entries in a round. A tile costs some 20 us a round, whatever it gets. Larger tiles take longer to cut and to move. At 6M cells the
planner's test failed, because the pieces of heavy hosts then pass its bound on their share of the tiles. So the limit is 5M.

## Wake-ups

On a machine that is 80% idle, a lane's thread spent about 100 us for each time that it woke, whatever it then did. So the number of wake-ups
matters, and the work in them hardly does. A count of messages by kind found what the profile had not: nearly every read of a component's top labels asked
all nine nodes, because the cache was by component and version, and a version is read only a dozen times on each node.

Two further savings were rejected without a trial:

- **A stripe for each version, just before its admission,** in place of seven. It would save an estimated 3% on nine nodes. But a stripe that
  missed its admission would cost half a second of batches a whole interval, and so the p99.
- **A lease for readers.** It would end the beats, and rest the order of versions on clocks.

## The store is bound by memory

| Tried, side by side | Result |
|---|---|
| Filters of 16 bits a cell, not 12 | No change |
| Searching blocks in groups of 6 or 8, not 16 | 2% or less |
| Merging 12 blocks at once, not 32; tiers of 5, not 7 | No change |
| Binary searches for blocks that take each step together (ae1ce65) | No change until each step also fetched the next, and then half the time |
| Fetching a small filter whole, in order | 1%. Fetching each word 128 rows ahead took a quarter off the filters' time |
| Fetching the next run's blocks while one is searched | No change |
| Marking a tile's labels in bits, to fit the cache (b26405c, removed in c1752d0) | 6.4 ns a piece against 4.7, since setting a bit waits for the last change to its word |

By our count an entry touches some 17 cache lines that are not in the cache: four in the dictionaries, three or four in filters, six in the blocks that it is searched in, and
the rest in its own columns. At 4 to 8 ns each that is half of the time to apply it. A hash table for the open bin would touch fewer, and [lost before](cell-storage.md) on memory.
It was not tried again, because the peak is still above its target.

## Where each stage ends

Nanoseconds an entry, from profiles of one node at a billion nonzeros and 1.5M entries/s. The first profile (675d1bf) already had the larger tiles, the vectors
and kept pages. The second (73e56fb) lacks the last two changes to lookups and decoding. The limits are the design's.

| Stage | First | Second | Limit |
|---|---|---|---|
| HTTP and 400 readers, without their rows | 100 | 85 | 35 for these two |
| Batches, stripes and delivery | 110 | 90 | |
| Applying entries | 260 | 235 | 55 |
| Merging runs | 95 | 80 | 21 to 30 |
| Checkpoints | 145 | 90 | 26 |
| The allocator, page faults, wake-ups and copies | 285 | 150 | 50 |
| **These stages** | **995** | **730** | **about 190** |
| Refreshes, rounds, rows and surveys | 970 | 1,010 | |

The second run had one full refresh too many, from a fault that was mended since. **These stages alone take the whole target of 700.** Most of what is
left in them is the price of keeping a cell in under 4 bytes, and of saving the open bin three times an hour so that a restart replays little.

On one of nine machines the kernel had 26% of the samples, TLS 9%, the C library 8% and the allocator 5%, before the changes to top labels and scratch buffers.

## The runs at a billion nonzeros

Each cell is one run: entries/s a busy core, p99 freshness, and peak bytes a nonzero. The single node was always the same machine. A and B are two sets of nine.

| Build | One node | Nine machines | Their preload, entries/s |
|---|---|---|---|
| 0.3.0 | 248,000, 69 s, 18.3 | B: 126,000, 14.9 s, 21.5 | 5.3M |
| 4a47001, the round's start | | A: 213,000, 2.3 s, 10.8 | 4.3M |
| 675d1bf, with pages kept | 517,000, 0.73 s, 9.1 | A: 273,000, 1.6 s, 10.6 | 7.2M |
| 73e56fb, whose load mode outlived the load | 571,000, 21 s, 7.6 | | |
| Half an hour before the last, under a cap of 12 GB | 631,000, 0.72 s, 7.1 | | |
| 03b71b3 | | B: 289,000, 1.6 s, 9.9 | 6.3M |
| c52f11f, at the freeze | 525,000, 0.70 s, 7.8 | B: 274,000, 1.6 s, 9.7 | 7.0M |

- The cause of the fall from 631,000 to 525,000 was not found. Rounds took 123 ms against 104, and reads 1.3 ms against 0.8, which points to the machine.
- The full survey took 13% of the processor time on set B.
- Under the cap of 12 GB the cgroup peaked at 10.0 GB, and the process at 7.2. The rest is page cache, probably the model's unsynced files.
- Under a cap of 9 GB the load at first stopped for good, between 510 and 813 million nonzeros, because the memory reserve was too large. That has been mended.
- `store_bench` took 361 ns an entry at 4a47001, and 335 on the same machine afterwards. A hash table for open bins was not tried again.
- One pipe into set B carried 1.06M rows/s at 03b71b3, and 0.92M at c52f11f.
