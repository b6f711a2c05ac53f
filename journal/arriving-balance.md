# Balancing each round

## The problem

A tile was cut only after a round had shown it to be hot, so the first round of every new heavy source
fell on one node. The benchmark understated this, because it summed each node's entries over the whole
load. The root now keeps a histogram of max over mean for single rounds (6b4525b). With an hour of the
stream every 4 s, a mean round was 2.39 on 64 processes and 3.08 on 128, against a target of 1.25.

## The design

Light sources hash evenly over the line of positions, and a heavy source's entries hash evenly over its
slice. So a round's size and the counts of its few heavy sources give every node's load, from the
placement alone. Before it announces a round, the root asks the stripes' writers for those counts. If a
node would be overloaded, the step carries cuts, and pieces of the slice go to other nodes before any
entry is routed (806890e).

- A round with nothing to cut has the same collective steps as before, after one call to each writer.
  One with cuts has one more exchange. That call's time is not part of `round_seconds`.
- No piece holds a slice's first position, where rows lie. So no row moves, and the cache is untouched.
- When a source stops, its pieces cool fast, and rebalancing gathers and joins them.

Three other ways were not built. A sample gathered within the round adds two passes over the tree to
every round. A summary in the stripe's offer changes a stored format, and goes to every node. A uniform
sample of positions needs some 400 for each node, or 3 MB a round at the root of 1,000.

## On real processes

    tidecp bench --nodes N --threads 1 --seed 9 --preload 16M --rate 150k --seconds 26 -- --partitioning P

Single runs on six cores, where rounds grew to 100,000 to 430,000 entries. "A round" is max over mean,
weighted by entries. "By chance" is that mean if each entry went to a node drawn at random.

| Nodes | Partitioning | Stored | Arriving, summed | A round: mean | p99 | By chance |
|---|---|---|---|---|---|---|
| 64 | naive | 2.14 | 4.08 | 4.14 | 4.50 | 1.06 |
| 64 | greedy-target | 1.03 | 1.09 | 1.15 | 1.23 | 1.06 |
| 64 | max-min fit | 1.03 | 1.11 | 1.14 | 1.24 | 1.05 |
| 128 | max-min fit | 1.04 | 1.15 | 1.19 | 1.28 | 1.05 |
| 256 | max-min fit | 1.06 | 1.19 | 1.23 | 1.33 | 1.07 |

On 32 idle cores at 200,000 entries a second, rounds are smaller and so less even. With 20,000 entries on
64 nodes the mean was 1.23 to 1.24 (p99 1.40 to 1.46), and with 115,000 on 256 it was 1.28 (1.52).

## In the model

`partition_bench NODES STREAM FROM ROUND ROUNDS 9` takes rounds of the generator's real entries through
the same planners, and holds a sample in place of the cells. Each figure is the mean, then the p99. The
last column deals light sources whole to random nodes, and heavy ones entry by entry.

| Arguments | Cells | No forecast | Max-min fit | Stored | Whole sources by chance |
|---|---|---|---|---|---|
| `128 46e9 42.1e9 1.5e6 100` | 29G | 1.44, 3.70 | 1.14, 1.24 | 1.03 | 1.11, 1.15 |
| `1000 130e6 40e6 1.5e6 40` | 90M | 3.77, 24 | 1.32, 1.47 | 1.07 | 1.46, 1.59 |
| `1000 1.5e9 1.3e9 1.5e6 60`, shifting-heavy-hosts | 1G | 8.75, 84 | 1.46, 1.94 | 1.04 | 1.51, 1.87 |
| `1000 46e9 42.1e9 1.5e6 60` | 29G | 9.41, 22 | 1.46, 3.70 | 1.04 | 1.41, 1.66 |
| `1000 46e9 42.1e9 4.5e6 30` | 29G | 9.37, 20 | 1.36, 4.60 | 1.05 | 1.24, 1.34 |

**So with this design alone, 1,000 nodes miss 1.25.** A service's client sends its 20 to 80 cells of an hour in one burst, and a
node's share of a one-second round is 1,500 entries. That is chance, and no placement that keeps a source
whole avoids it. Hashing the destination into the owner would, at the price of a new format and of
sources that no longer lie with their rows, to save some 600 entries of one node's time. We [lend bursts](#lending-bursts) instead.

The high p99 at 29G cells is probably a scanner that returns with hours of cells on one node, which cuts
at most three large tiles a round. Another seed had 1.67. Greedy-target let stored cells reach 1.19 in the
second row, so max-min fit stays the default.

Planning a spread took the root up to about 10 ms for 1,000 nodes, and over 100 ms when the machine was
swamped. It hears of 11,000 to 33,000 slices a round. A round makes 11 to 181 edits, in a placement of 36,000
to 51,000 tiles. At 29G cells on 128 nodes there are 27,700 tiles and one edit a round. Cutting a tile of 1.4M
cells takes 51 ms, and moving it 350 ms (`store_bench --entries 30000000 --tiles 14 --threads 1`).

## Lending bursts

Rounds at 1,000 nodes then became three times as quick, which made chance worse. But a burst lies in one batch, so the
root already hears of it from its writer. It only did not know which nodes the round would overload. Now the writers also
count their entries by owner. A node over 1.2 times the mean lends its largest bursts, each a source's whole slice, to the nodes
with the fewest cells that have room. A slice goes back to its row's owner in the first round in which it is silent.

The steps, in the model, with `1000 2400e6 1.5e9 ROUND ROUNDS SEED`. "Moved" is cells moved ahead of and between rounds, over those that arrived.

| Design | Round, rounds, seed | A round: mean | Worst stored | Moved | Tiles |
|---|---|---|---|---|---|
| Bursts stay | 1.5e6, 40, 9 | 1.41 | 1.06 | 6% | 40,600 |
| Move the largest listed slices, by the estimated loads | The same | 1.30 | 1.13 | 106% | 47,900 |
| The same, with a lower alarm | The same | 1.43 | 1.17 | 520% | 72,100 |
| Exact loads, and only slices that one writer lists | The same | 1.22 | 1.11 | 53% | 46,500 |
| Bursts stay | 1.2e6, 300, 12 | 1.50 | 1.06 | 19% | 44,400 |
| Exact loads, and takers with few cells (ef1ceda) | The same | 1.23 | 1.09 | 127% | 80,100, still rising |
| **Slices go back** (39512cd, with the alarm at 1.22) | The same | 1.24 | 1.10 | 240% | 58,700, rising slowly |
| Bursts stay | 1.35e6, 60, 13 | 1.51 | 1.07 | 38% | 46,100 |
| As it is now | The same | 1.23 | 1.08 | 221% | 52,900 |

- The estimate misses sources that send a few entries to every writer, so it shed from the wrong nodes. And the largest slices were
  those steady ones, with the longest history.
- We first blamed the pile of tiles on slivers that were never gathered, and gathered them sooner. Nothing changed: a burst's
  slice has some 5,000 cells, and is no sliver. Back at home it can be joined like any small neighbour, which bounds the tiles.
- At 29G cells on 1,000 nodes (`1000 46e9 42.1e9 1.35e6 40 13`) a tile is too dear to cut for a burst, so none is lent. **That size still
  misses, at 1.46.**

On 1,000 processes that shared 100 machines, with 340M nonzeros and 750,000 entries a second, and the alarm at 1.22, in one run each:

| | A round: mean and p99 | A round, ms | p99 freshness, s | Tiles moved, MB/s | All traffic, bytes an entry |
|---|---|---|---|---|---|
| Bursts stay | 1.44, 1.68 | 1,318 | 4.8 | 0.6 | 418 |
| Lent | 1.25, 1.52 | 1,274 | 5.1 | 1.9 | 404 |

So lending buys the target and no time: the entries that it takes off the busiest node are worth under a millisecond. Its own price is an
exchange in every round where there had been one in about half, some 50 ms on average by the phase timers, which the runs' noise hides. We keep it
because balance is a target of its own and no other is lost by it. It is off up to 256 nodes, where rounds are short enough for that exchange to show.
On 260 nodes it took the mean from 1.23 to 1.21 and the p99 from 1.34 to 1.22. No simulated cluster has rounds large enough to lend.

At full size (9f75d0c, 1,000 processes on 200 machines, 1.3 billion nonzeros, 1.5M entries/s, seed 2701) a round's mean was **1.24**, with a p99
of 1.69 and 1.10 by chance. It had been 1.35 and 2.2 (65a6124), with rounds over four times as long. So the model's 1.23 was close. Stored cells
were at 1.04, better than the model's 1.08. Tiles moved at 9.7 MB/s, which is 7 of the 576 bytes an entry. They grew from 45,000 to 63,000 in
the first 100 s, and ended at 60,000, so giving slices back did bound them over those 270 s.

## What failed

- With a fixed threshold, the bursts of ordinary clients looked heavy on 1,000 nodes. Cutting them moved
  their history, rebalancing moved it back, and together they moved twice the cells that arrived. A slice
  and an excess must now each be two standard deviations of a node's load. That left 5% (6abb2fc).
- Ignoring the lesser slices altogether made their owners look light, and stored cells reached 1.11 to
  1.13. They now steer the pieces, but make no node shed.
- Parts under a sixteenth of a node's load were at first never moved. A source that returned after its
  pieces had been gathered then gave a p99 of 2.9 on 256 nodes. The bound now follows the tiles' size.
- Gathering slivers sooner let it cycle with the feeding of a light node, which a test of random loads
  caught. A sliver that is about to be joined is no longer shed.

## Time spans

The other side of the design's trade-off gave each hour a line of its own, on which a source starts at
the node that has its row (dbe9aad with `-DTIDECP_TIME_SPANS`, removed in 7bf66aa). It had the same
forecast, which could also deal out an open hour's light sources; without that its rounds were at 1.4.
These are ranges over seeds 11 to 13, from that one commit, on 32 idle cores:

    tidecp bench --nodes 64 --threads 1 --seed S --preload 17M --rate 200k --seconds 15

| | Source ranges | With time spans |
|---|---|---|
| Stored | 1.03-1.04 | 1.03-1.04 |
| A round: mean | 1.23-1.24 | 1.21-1.23 |
| Tiles moved, MB | 1.7-2.1 | 3.0-3.6 |
| Tiles | 2,505-2,640 | 6,393-6,486 |
| Busiest node in rounds, MB/s | 4.4-5.2 | 4.2-5.0 |
| All traffic, bytes an entry | 570-665 | 613-739 |
| Freshness: p50, s | 0.14-0.15 | 0.15-0.17 |
| p99, s | 0.37-0.61 | 0.44-0.63 |

Source ranges stay. Spans balance a hair better, but cut every heavy source again each hour, and need a
new format. On six cores they moved twenty times the bytes, which is the figure in the commit that removed
them. An hour lasted 4 s here, which is hard on spans; the model in [Partitioning](partitioning.md) has real hours.

## A round's cost, and a join's

`bench/round_cost.py` sends the same batches of 50,000 entries, one at a time, to 9 nodes that hold 6.7M
and 68M nonzeros. The median round took 4.69 MB and 47 ms, and then 4.67 MB and 50 ms.

One step of a rebalance now moves about a round's worth of cells, or one tile. That was not enough for a
join. On 9 nodes with 43M nonzeros and 250,000 entries a second, p99 freshness was 0.12 s, then 0.42 s
across a join and 0.21 s across a removal, in one run. **The join misses 2x.** We did not find out how much
of it is the new attempt and its checkpoint, and how much the moves.

## Limits

The forecast takes a heavy source's entries to be even over its slice. One that floods a few destinations
is left to the rebalancing between rounds, as before.
