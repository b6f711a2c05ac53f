# Cheaper rounds and flushes

## The problem

Rounds and flushes took 555 ns an entry in a profile of one node, and 1,550 in one of nine (`bench --window 100M` and `50M`, at a third and a sixth of the usual rate). The aim was a quarter of that.
**It was missed: they are about 1.4 times as cheap on one member and on nine.** A signed round's hops did fall by a third.

All figures are processor time on a machine with a load of 20 to 110 on 32 cores. One build's figures move by half from run to run, so pairs were run side by side.

## What there is to do

Counted on the standard stream at 100M cells, in batches of 250,000:

| | Cells | Labels looked up | Rows stepped |
|---|---|---|---|
| A quick round | 35,000 of 250,000 | 22,000 | 10,000 |
| A flush | 4M, and 11M more if it reads the open bin again | 800,000 | 225,000 |

A random cache line takes 11 to 16 ns here even when many are fetched at once, and a row has two. No function had over a ninth of either stage.

## What each change gained

In ns an entry, from profiles of `fit_study` on one member unless a line says otherwise. The first row is at 50M cells, and the others at 100M.

| Change | Before | After |
|---|---|---|
| A row is stepped by itself, with its zeros skipped. Rows go in the order of a layer, so stored sums are walked and nothing is sorted after | Rounds 230, flushes 450 | 190, 400 |
| A flush makes no narrowed copy, takes time's sums from the sources', reads a tile's runs together, and finds strong rows in one pass. The step is unrolled at rank 32, and rows unpack with no branch. Not timed apart | Flushes 370 | 310 |
| Weak destinations are not restless above 20M cells, and sifting has no branch for each cell. Not timed apart | Rounds 130 | 80, in a later run |
| The hosts' solve compares only rows that may come to be read, and reads no layer that it has just made (12M cells) | 545, scaled by the store's time | 346 |
| A flush sends a mode's sums in one exchange, and all verdicts in another | Up to 18 exchanges, by reading the code | 10 |

The whole, against the build before all of it, on new seeds. Each pair is rounds + flushes.

    fit_study --entries 154400000 --preload 135100000 --batch-entries 386000 --hours 8 --lag-rounds 2 --checks 0 --seed SEED

| Run | Before | After | The store, before and after, which shows the noise and another change |
|---|---|---|---|
| One member, 7301 | 120 + 260 | 80 + 190 | 350, 280 |
| One member, 7303 | 140 + 330 | 80 + 200 | 410, 280 |
| Nine members, 7302 | 350 + 440 | 230 + 330 | 320, 280 |

In the profile of nine nodes, rounds, flushes and checks of hosts fell from 1,712 to 766, with 79 versions in each. That build also had other changes to the store and the search, and the machine's load differed.

At rank 128 and 25M cells, rounds took 730 against 1,660, and flushes 1,390 against 870. The older run had nine full refreshes, each of which spares a flush, and the newer none. So no factor is shown there.

Each run is the first hour after a load, in which no flush has yet judged most labels. Their cells cannot wait, so quick rounds are dearer there than later, in both builds.

`bench/pinned_fit.py` at 2M cells on three nodes gave at worst 0.999 of the best refit over 8 versions of the standard stream (seed 8431), and 0.997 over 4 of `communities` (8432). Refits had 30 or 40 sweeps, and three versions had random starts.
The reported fit erred by 0.0014 at most. On `drift` one run was ended after 14 minutes, in which the root mostly searched on a shared core, and another pinned no version.

**Weak destinations.** They were made restless for [K8](bugs/K8.md), at 5M cells. At 50M they had about 60% of the cells that a quick round keeps, and at 100M a round moved only a tenth of them.
At 45M cells of `many-campaigns`, the wrong rows were the same at eleven of twelve checks with and without the rule, and differed by one destination at the twelfth. On the standard stream, at most 14 of 9,900 destinations were wrong without it.

## One sum for signed models

[Calm rounds](calm-rounds.md) were for nonnegative models only, for fear that a small error in a scale is a large one where components cancel. But the scale that is foreseen is the best for all rows together, cancellation included.
Each row's loss is a square, so the untouched rows lose no more by it than all would. Only the test for calm had to change, from each component's energy to that of the whole move.

A signed round now has 13 hops in a row on 27 nodes, and 24 on the routes of 1,000, where it had 36. From 16 to 64 nodes it goes from 12 to 13, and the busiest node's messages from 121 to 196. `CalmRounds` holds all of these.

A patch made three members of `fit_study` take that path. On enlarged real logs, whose components cancel 35-fold, all 39 foreseen rounds were calm, the fit was 0.998 of continued ALS at worst, and its report erred by 0.0001.
On `communities` it was all 284, 1.000 and 0.0004.

## Wrong guesses

- **That a row's step was slow for its short vectors and its copies.** We expected 250 ns a row, from 1,300, and got about 900, or 750 once unrolled. It is some 40 short operations that each wait for the last, and none has a tenth of the time.
- **That the rounds' messages were the cost of messages.** On nine nodes at 250,000 entries/s, sending, receiving and waking took 0.28 cores. The teams' sends were under a third of all sends. The rest are the control log, barriers, reads, stripes and pulses, which follow the clock and the requests.
  Four fifths of that time is in the kernel, and little of it in copying, so only fewer messages would help. Nothing was changed there.
- **That flushes could be rarer.** A source that stops is off by twice the share that waits, so 10% allows little more than today's 3%.

## Not built

| Idea | Why not |
|---|---|
| A flush reuses the rounds' sums | Quick rounds sum only a twentieth of the changes. Summing all there needs copies of all rows in every round, which is what [waiting](waiting-changes.md) removed |
| One fused sweep for the search | A lift's sweep was 243 of 6,750 ns an entry on nine nodes, and half of that is decoding files. Fusing needs each source whole on one thread, and would save about 100 |
| Faint destinations in buckets, with no pass to find those that are reached | About 30 ns an entry on paper, for 16 bytes a cell of the open bin |
| Passing over faint destinations by their verdict | A member's verdict is stale once other members' cells have made the row audible |
| Calling helpers only for loops that were long last time | One wrong guess runs a long item alone, and all waking of threads is 200 ns an entry at a sixth of the usual rate |
| Adding the hosts' solve to a later flush, as a difference | At a real feed's pace it ends long before the next flush is due. It is a job of its own, which is cancelled if it does not |

## What stands in the way

A flush at 100M cells on one member, before the last change to sifting, in ns an entry of 273:

| Work | | Bound by |
|---|---|---|
| The destinations' sums | 84 | A cold row for each faint one, and a pass to choose those |
| Stepping and storing rows | 74 | The chain of operations above |
| The sources' and ports' sums | 50 | Decoding, and rows that miss the second cache |
| Looking up and unpacking rows | 42 | A miss for each layer |
| Finding the labels that are named | 21 | One more pass |

By our estimate half of it serves destinations too faint for anyone to read, which are kept because they may grow. On a team, their keys add about 50.
A quick round's serial part is about 11 ns an entry, which should not bound a node below 10M entries/s. So it was not split by tile. That was not run on 32 cores.

The version that joins a flush still takes two rounds' hops, since the changes that came meanwhile get a round of their own before the next batch does. Making those one round is the next step for the slowest versions.
