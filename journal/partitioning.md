# Partitioning

## The problem

A few hosts send 5 to 10% of the cells, and which hosts they are changes. Two loads must stay even:
stored cells (max over mean at most 1.10), which set the time of a refresh, and arriving entries (at
most 1.25), which set the time of a round. The first study, with one host at 9.4% of the cells, found
that whole slices give 6 on 64 nodes and 94 on 1,000, under either heuristic.

## The comparison

`partition_bench` replays six hours at 1,500 entries a second a node, which is 32 billion cells on
1,000 nodes. Three hosts send 5%, 3% and 2%, and one is replaced every hour. A million others follow
Zipf's law with exponent 0.9, and 15% of them trade rates every hour. Then a node joins, and leaves.

It is a model of the load, not a cluster. The planner sees a new rate at once and its moves take no
time, so the table leaves out the seconds after a new heavy host appears.
[Balancing each round](arriving-balance.md) deals with those, and tries time spans on real processes. Since
then hot tiles are cut less finely, which left max-min fit at 1,000 nodes with 1.061, 1.195 and 50,435 tiles.

Stored and Arriving are the worst max over mean after the first hour, the second for a one-second
round with its Poisson noise. Cells moved is a share of all cells. Each pair is the cells moved over
two lower bounds that may move any fraction of a tile: the least for exact balance, and the least for
the very extremes that the planner reached. The second is the harsher. Times are from a busy machine.

| Nodes | Partitioning | Stored | Arriving | Cells moved | Moves: stream | Join | Leave | Tiles | Slowest plan, ms |
|---|---|---|---|---|---|---|---|---|---|
| 9 | naive | 1.897 | 1.565 | 0.0% | - | - | - | 288 | 0.0 |
| 9 | greedy-target, whole slices | 1.050 | 1.128 | 0.1% | 0.04 / 1.00 | 0.98 / 1.01 | 1.00 / 1.00 | 363 | 0.0 |
| 9 | max-min fit, whole slices | 1.045 | 1.139 | 0.1% | 0.02 / 1.00 | 1.12 / 1.20 | 1.01 / 1.01 | 362 | 0.0 |
| 9 | greedy-target | 1.061 | 1.193 | 0.4% | 0.16 / 1.03 | 0.94 / 1.02 | 1.00 / 1.00 | 436 | 0.0 |
| 9 | max-min fit | 1.052 | 1.195 | 0.5% | 0.21 / 1.02 | 0.92 / 1.00 | 1.00 / 1.00 | 436 | 0.0 |
| 9 | max-min fit, hourly spans | 1.019 | 1.116 | 0.1% | 0.65 / 1.06 | - | - | 2231 | 0.0 |
| 64 | naive | 4.926 | 4.493 | 0.0% | - | - | - | 2048 | 0.0 |
| 64 | greedy-target, whole slices | 3.200 | 3.963 | 5.7% | 0.05 / 5.69 | 0.68 / 3.94 | 0.21 / 1.10 | 2502 | 0.1 |
| 64 | max-min fit, whole slices | 3.216 | 4.110 | 4.0% | 0.04 / 3.02 | 0.56 / 1.95 | 0.35 / 1.00 | 2499 | 0.1 |
| 64 | greedy-target | 1.046 | 1.157 | 0.3% | 0.13 / 2.20 | 1.08 / 1.60 | 0.83 / 1.00 | 3313 | 0.1 |
| 64 | max-min fit | 1.050 | 1.156 | 0.2% | 0.08 / 1.56 | 0.92 / 1.03 | 0.92 / 1.00 | 3359 | 0.2 |
| 64 | max-min fit, hourly spans | 1.033 | 1.125 | 0.0% | 0.47 / 1.27 | - | - | 16574 | 0.2 |
| 1000 | naive | 46.765 | 50.988 | 0.0% | - | - | - | 32000 | 0.7 |
| 1000 | greedy-target, whole slices | 46.648 | 50.465 | 2.7% | 0.00 / 757.55 | 0.00 / 1.71 | 0.00 / 1.00 | 35905 | 1.7 |
| 1000 | max-min fit, whole slices | 46.605 | 50.560 | 2.1% | 0.00 / 713.35 | 0.20 / 55.95 | 0.13 / 1.00 | 35930 | 1.2 |
| 1000 | greedy-target | 1.038 | 1.184 | 0.8% | 0.29 / 5.85 | 1.08 / 3.23 | 0.12 / 1.01 | 56984 | 7.3 |
| 1000 | max-min fit | 1.058 | 1.171 | 0.1% | 0.07 / 1.82 | 0.14 / 1.05 | 0.14 / 1.00 | 58757 | 17.0 |
| 1000 | max-min fit, hourly spans | 1.039 | 1.170 | 0.0% | 0.46 / 1.22 | - | - | 273534 | 15.9 |

## What was chosen

**Split slices.** Nothing else balances 64 nodes or more.

**Max-min fit is the default.** Both heuristics meet both limits. At 1,000 nodes greedy-target moves
0.8% of the cells and max-min fit 0.1%. The likely cause is that greedy-target gives a heavy host's
adjacent pieces to one node until it is full, and that node must shed cells as they grow. Seeds 2 and 3
gave max-min fit at most 1.071 stored and 1.203 arriving.

By the harsher bound, max-min fit is within 1.5 on a join (1.22 at worst over three seeds) and a leave
(1.00). On the stream it is not: 1.3 to 1.6 at 64 nodes and 1.8 to 1.9 at 1,000, on 0.2% of the cells or
less. Those excesses are probably smaller than one tile.

**Tiles by source range, without time spans.** Hourly spans do balance with almost no moves, but what
they save is half a percent of the cells or less. They cost five times the tiles after six hours, a count
that grows with time, and a source's cells no longer all lie with its row once a tile has moved.

## How the planner works

Loads are measured from the mean in units of their limit. Rebalancing starts at 0.7 of a limit and
ends at 0.35. A node sheds the tiles that remove the most excess for each cell, and the strategy
chooses where they go. A voluntary move must lower one convex cost over both loads, so steps cannot
cycle. A floor under the units keeps small tensors and Poisson noise from moving anything.

Ending at 0.5 moved less, but let arriving load reach 1.245 at 1,000 nodes. Ending at 0.25 moved about
twice as much for 1.145.

[Moving tiles](moving-tiles.md) tells how the moves are kept out of the rounds' way.

## What failed

- The first version sent a tile to the best node that still had budget. When a node joined, its budget
  was soon spent, and the tiles meant for it were passed among the others: 3.5 times the least on 9
  nodes, and 7 times on 64. Now seats are chosen as if there were no budget, and a move that does not
  fit waits.
- A heavy host that goes quiet leaves small tiles on many nodes, which must be brought together to be
  joined. Gathering every tile that could be joined moved 2.4% of all cells in a run with smaller
  pieces. Gathering only those under an eighth of the limit, and only at a higher tile count, moved 0.1%.

## Limits

One position, which is one source, destination and port over all hours, cannot be split. If it alone is
more than a node's share, it gets its own tile and the imbalance stays.

## Tiles in 0.6.0

Cells and rows lie on one line of 64-bit positions. A cell's position is a hash of its source, then
a hash of its destination and port. A tile is a range of that line, and its owner holds the cells
and the rows in it. So most sources live with their row, and cutting a tile at its median splits a
heavy source with no special case.

A fibre of flows has one position, since findings judge it whole. In a generic tensor the second hash also covers the
last label, in *segments* of 16, so a long fibre is split too. That needs every member to have started, on 0.5.0 or later, and
the workers to be chosen anew, before the first batch. Otherwise the tensor keeps its fibres whole for good.

Light sources hash evenly, so the few heavy ones decide a round's balance. Before each round the
stripes' writers give a *forecast* of those, and their tiles are cut and dealt out before the entries
arrive. From 257 nodes, an overloaded worker also lends its largest bursts to others for a round. Beside the rounds, the workers split large or hot tiles of a snapshot and move a bounded number of
cells, by max-min fit or greedy-target. Only the *hand-over* delays a round: the new tiles get the entries
that they missed, and their rows, which are their cache.
