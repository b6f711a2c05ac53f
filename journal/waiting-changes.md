# Changes that wait

This is the first design. The flush has since moved [beside the rounds](flush-beside-rounds.md), and no longer undoes anything.

## The problem

In 0.3.0 the round and its rows cost 720 ns an entry on one node and 1,930 on nine, and were half of the traffic between nodes. The cost
is by the row. At a billion nonzeros a batch of 500,000 entries names most of the 220,000 sources and a third of the destinations. Each
of those is fetched, sent, solved, packed, merged into layers and backed up, in order to move it by a few hundredths of a percent.

The aim was a sixth of the cost. **That was missed:** it is about 2.4 times less, and the bytes are a third.

## How it was measured

A throwaway program fitted the first hour of the billion-nonzero stream, scaled the model's energy to eight hours, and then timed
rounds over 40 to 60 million entries of the next hour, in batches of 500,000. Nine members were threads of one process. The machine
had 8 virtual cores, was shared with a few other runs, and cleared new pages slowly: that was 18-31% of the time. Repeats differ by a
third, so only the large steps below are sure. Figures are ns and bytes for each entry.

| Design | One member: at once | Flushes | Nine: at once | Flushes | Bytes on nine, with backups |
|---|---|---|---|---|---|
| Every change at once, as in 0.3.0 | 854 | | 1,562 | | 124 |
| Settled changes wait (223003c) | 157 | 240 | not comparable | | |
| A young source's cells solve only its row; no rewriting; lazy indexes (b4228da) | 100 | 200 | 316 | 698 | 54 |
| Faint destinations hidden (ef311a5, removed in 03f1f5c) | 108 | 216 | 312 | 478 | 53 |
| Rows in one pass; destinations last (03f1f5c) | 102 | 243 | 349 | 647 | 44 |
| That, with the allocator keeping its pages, over 60M entries | 108 | 160 | 265 | 273 | 40 |
| Every change at once, with those kernels and that allocator | 643 | | 1,210 | | 124 |

Backups fell from 171-284 ns to 35-64. So in the last two rows one node gains 2.4 times, and nine with their backups gain 2.4 times.

## Options

| Option | Why not, or what came of it |
|---|---|
| Strong rows in arrays, and a score for the rest | At this size 91% of the destinations have a row, with ten entries on average. Each proxy is a component that covers them all. Not built |
| Hide faint destinations from the other modes, as a refresh does | Built. At energies of 0.001 and 0.01 it took 1-4% off a flush's bytes, for the same reason. The guess had been nine tenths |
| Solve a weighted sample of the changes, and forget the rest | It needs no state. But on paper a row of energy 0.01 is made of about 40 cells, so nearly all must be kept. Not built |
| A credit for each label, spent by waiting cells | It changes in every round, so snapshots and rollbacks would need copies. On 32 nodes a destination has too few cells on each to earn any. Not built |
| New labels by their place in the dictionary | Stateless, but wrong: an expired host keeps its number and loses its row, and a rollback keeps numbers too. Not built |
| **An immutable set of settled labels, renewed by flushes and sweeps** | A model that is built afresh has none, so every mistake errs toward solving at once |

## Rows must stay right

The yardstick is the share of hosts, among those whose least-squares row has an energy of 0.01 or more, whose row is within 10% of it
(`fit_study --measure-rows`). These are 24 versions of a stream of 24 million entries in batches of 10,000, whose sources have about nine
cells an hour.

| A source is settled | The worst version |
|---|---|
| Never: 0.3.0's rounds | 0.986 |
| Once it has a row | 0.956 |
| With 4 x (its cells in the last flush + 4), of 22 versions | 0.974 |
| With 8 x (those + 4), of 23 versions | 0.982 |
| **With 8 x (those + 8)** | 0.986 |
| With 16 x (those + 4) | 0.978 |

Only the second row stands clear of the noise, which comes from when the sweeps fall.

The first guess was that only new hosts matter. But one waiting cell is a tenth of a light source's row. Destinations stayed near 99%
with no such rule, and only a source's cells all lie on one node.

That rule makes 9% of the large stream urgent. Most of the cost of those cells was in their destinations, which are settled. So such a
cell now solves only its source, and the flush brings it to the other modes.

In the light stream nearly every cell is of that kind, and the two halves cost more than one round: 1.15 us against 0.97.
So a batch that is over 30% urgent is solved at once (a57e3ed). It then takes 1.08 us: tensors of light sources gain nothing, and lose up to a tenth.

The finished design, against the same build with nothing waiting. Both sweep at every 2-6% of growth. Pairs are worst / median.

    fit_study --entries 8000000 --hours 48 --batch-entries 4000 --checks 12 --measure-all --measure-rows \
      --random-starts 0 --contests 0 --most-sweeps 10 --lag-rounds 10 --seed 11

| Stream | Waiting | Rows within 10% | To continued ALS | Worst error of the fit | Rounds and flushes, us |
|---|---|---|---|---|---|
| Standard, seed 11 | Yes | 0.943 / 0.983 | 0.995 / 0.999 | 0.0008 | 0.97 |
| | No | 0.945 / 0.968 | 0.999 / 0.999 | 0.0003 | 0.98 |
| Raw counts, seed 12 | Yes | 0.969 / 0.988 | 0.996 / 0.999 | 0.0014 | 0.89 |
| | No | 0.966 / 0.987 | 0.997 / 0.999 | 0.0014 | 0.91 |
| `drift`, binary, rank 16, seed 14 | Yes | 0.917 / 0.978 | 0.998 / 1.000 | 0.0001 | 0.93 |
| | No | 0.933 / 0.981 | 0.998 / 1.000 | 0.0001 | 0.76 |
| `deep-backfill`, 3 members, seed 13 | Yes | 0.932 / 0.981 | 0.998 / 1.000 | 0.0005 | |
| 120M entries in 6 hours, 18 versions, 2 sweeps, seed 4 | Yes | 0.964 / 0.999 | 0.999 / 1.000 | 0.0003 | 0.75 |
| | No | 0.973 / 1.000 | 0.999 / 1.000 | 0.0002 | 1.07 |

The first seven rows' times are from two different machines. **The aim of 99% in every version is missed, with or without waiting.** The likely
cause is the cache: it keeps a cell's weight at the time row of the moment that it came, and only a sweep mends that.

## The fit counts what waits

Leaving 0.2% of the energy unestimated would have been safe, but is only six batches of the large stream. At 1%, a guess at
<changes, M> could move the fit by 0.009. So about 4,000 cells of each flush are sampled, by their size, and the gate and the fit are
charged at once. The flush takes the estimate back. Nothing else had to learn about waiting changes, and the stored summary is unchanged.

A flush does not filter out what was urgent, which meant rewriting every cell twice. It adds those cells again with their signs reversed.

One fault was found by reading: the uncertainty's factor for raw counts came from a member's own changes, and one that held none could
disagree with the others about the gate. It is now part of the team's sum.

## On a cluster

`tidecp bench --window 1G --nodes 1 --threads 6` at 50568a7 passed its audit, with a fit of 0.3339 claimed and 0.3335 recomputed. Rows took
0.1 bytes a nonzero. Over a minute, sorting out changes took 21 ns an entry and the row layers about 45. The profile could not tell a flush's kernels
from a refresh's, since they share threads, so there is no total. That node had 1,113 tiles, and so a flush reads many thousands of tiny runs, where
the timings above had 33 tiles.

Three nodes with 14 million cells lost their leader while changes waited. The last version claimed 0.2857, and had 0.2859.

## What is left

The profile is flat. On one node, in ns an entry: the flush's three passes over cells 65, young sources 50, fetching and writing
the flush's rows about 50, solving them 20, sorting out changes 15, and the rest in new pages and new time bins.

- Twice as large a flush halves its rows' share, but doubles the young sources' and the pause. That is about 2 s of one core at a billion nonzeros.
- On one node the flush's matrices could be kept, which would spare most fetches. On a large cluster they would outweigh the cells.
- A batch with young sources takes 11 more collective steps than the 19 of a round. That was not measured at hundreds of nodes.
