# Why a full survey still reads the window

## The problem

A full survey reads every stored cell, after a rest of 2 µs for each. So it keeps 4 to 7% of a core busy, however slow the feed is. We wanted a cost that follows what is new, within a tenth more disk and memory, with the same findings and none later.
**That was not reached.** This page says why, and what the pass gained instead.

`bench/stages.py` with `--window 40M --real-pace --seconds 240 --nodes 1 --threads 2 --readers 10 --seed 5511`, once, side by side on a busy machine:

| | 0.7.0 | Now, without the last step below |
|---|---|---|
| Busy cores | 0.35 | 0.24 |
| Surveys, µs an entry | 97 | 44 |
| HTTP, readers and messages | 34 | 36 |
| Refreshes, checks and flushes | 18 | 19 |

So the target of a quarter is missed, and would be even with no surveys at all.

## Designs that follow what is new

None of these was built. The shares are from that profile.

| Design | Why not |
|---|---|
| Read again only the sources that have changed | It exists, for small changes. Every large source changes in every minute |
| Join only the cells whose source and destination have a new cell, and amend what is known | To find those takes reading and decoding all pages, which is over a quarter of a pass. I estimate that they are a tenth to a quarter of the cells, and the suspects of beacons take another tenth. So it saves under half, and each expiry still needs a whole pass. A node with 1.4 billion cells makes hardly more passes than that |
| Keep for each source how far it is from every rule, and read it once new cells have used that up | It suits port scans. A share in a distributed scan needs only 4 ports, which leaves most sources no margin. And see the next row |
| Leave out the callers of crowded services, which are half of the cells | One of them is a beacon once it has 24 bits. A late row changes any bin, and the rule forgives the ends of every stretch, so I found no bound but that by a fibre's largest count. It clears only light fibres, or those of a short window |
| Keep the recurring fibres in memory, at a byte for each bin, and judge each as it changes | Beacons would then follow the feed exactly. It is about a byte a cell, or a sixth of a large node's memory, and the scans would still need their pass |

**Late rows are the common obstacle.** They are about one entry in a hundred, but within ten minutes they reach most sources. And one fibre can be read only by a page of every file.

## The pass

| Step | What it removes |
|---|---|
| A page's table has only the columns that differ, and the next source's rows are fetched ahead | Half of the bytes. Eight decoded pages had been twice a core's own cache |
| Runs in memory get a list of their sources | Two searches for each source and run |
| All cells write their slots, and then all read them | The join's chain of dependent loads, and the clearing of its table |
| One-off callers are counted only up to 1,024 | The writes of all threads to the counts of popular hosts |
| Tests of fibres make lists, and medians use vectors | Branches that chance decides |
| A run is dealt to ranges in one pass over vectors of positions | Two hashes of every cell of a heavy source, also when tiles are cut or moved |

One thread, 70M cells of seed 77 with all hours but the last in files, six surveys each, side by side at a load of 65. Both builds' findings were the same bytes.

| ns a cell | Before | After |
|---|---|---|
| 8 hours | 88 to 125, median 97 | 79 to 99, median 82 |
| 24 hours | 119 to 127, median 121 | 109 to 147, median 112 |

The first three steps with most of the fourth and fifth gave 1.1 times, and the rest was within the noise. They were not timed apart. The fourth is meant for many threads, and was not measured on them.

**I expected twice the speed, and got a tenth to a fifth.** I had blamed stalls, but the same loops without them took nearly as long. Decoding four columns takes 3.4 ns a cell on this busy machine, against 1.35 on a quiet one, so every instruction is dear.
Two loops that I had written without branches were compiled with them, and one gained a chain of its own. Only `perf annotate` showed that.

## The store

The same profiles have no large row in applying or saving. At 300M cells an entry takes 240 ns to apply, 63 to merge and 160 to save.

| Part | ns an entry | Why it stays |
|---|---|---|
| Late rows in files | 42 to 67 | Each reads and checks a page. A filter would save about half, for a byte a cell |
| Labels | 39 | One cache miss each |
| Sorting a round's cells | 35 | Rounds need them by source, and the runs are the snapshot |
| The table of counts | 25 | One cache miss |
| Sealing | 95 to 130 | [Its format](chained-saves.md#sealing) |
| The open bin's chain | 64 on one node, 144 on nine | The disk has no room for an hour's log |

With 200 entries for each tile and round, as a node of a large cluster has, `store_bench` took 310 ns to apply and merge. So the 870 ns of the 48 machines are not the store's fixed costs.

## What stands in the way

The profile of the pass is flat. With 24 files: reading and translating pages 25%, the join 21%, timers 10% and the rest of the callers 9%, outlines 11%, wide sources 11%, and the candidates that are read again 6%. About a third is cache misses in tables by destination.
A run of `bench --window` pays for two to four passes, of which one is its preload's.

A cost that follows the feed needs another rule for beacons to crowded destinations, with a state of a few bytes that a late row can amend, and a test of distributed scans that starts from their targets.
