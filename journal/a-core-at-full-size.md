# A core at full size

It amends [what a core may clear](what-a-core-may-clear.md). Times are processor seconds on a shared machine, and each is one run.

## The problem

We set out to spread the root's search over the workers. The logs of 12 real machines with 7.9G cells said otherwise.

| Step of that refresh | Seconds |
|---|---|
| The first sweep, and drawing the core | 84 |
| The root's search, with its inventory and all tries | A few, of which tries 0.7 |
| The lift | 80 |
| Two open contests. A third was under way when we left | 272 and 135 |

The core had 666,000 cells and a grain of 0.44, so it was coarse. No test on one machine had shown that, because below a billion cells a service of the standard stream has a dozen servers, and a core keeps them all. At 8G cells it has 230. Both ends are then sampled, and a core's cells grow with the square of its fineness.

We counted a core's cells from 20M sampled cells of the real stream. The last two columns are the same at 8G and at 30G, so size adds no further harm.

| Energy over the grain | Hosts at each end of the 32nd service, at least | Cells of the core | Of the four largest services |
|---|---|---|---|
| 1,000 | 5 | 1.2M | 52% |
| 2,000 | 10 | 4.0M | 52% |
| 3,000 | 16 | 7.5M | 49% |

To get such cores on one machine we gave the generator's services 29 times the servers, and the stream 5,000 sources. A core of 1.1M of its 35M cells then has a grain of 0.20. The first rows below had square services in place of those.

## What changed

| Change | Why | What it gained by itself |
|---|---|---|
| **Reserves.** If sampling may have moved 0.3 allowances across the bar, or 0.05 from 200M cells on, the lift carries up to 32 runners-up. All cells solve their hosts, and the exact Gram matrices choose | With ten hosts at each end, an energy is off by almost half. Cores led by 0.4 to 3.5 allowances and their lifts gained 0 to 2, as on [1,000 nodes](four-billion-on-1000-nodes.md). Each false lead bought more cores and three or four contests | Eight refreshes of 14M to 28M cells on four seeds took 54, 39, 33, 31, 29, 12, 7 and 7 s before, and 7 to 11 s now. Their fits differ by -0.0001 to +0.0007 |
| A huge tensor's core is first drawn too large, and then thinned | Its size was foreseen from 20,000 cells. At 30G each stands for 1.5M, more than the whole core, so the size was exponentially distributed. Only one that was too large was mended | That is the 666,000 above. By that law 28% of cores at 30G had under 500,000 cells |
| A core grows toward a grain of 0.125, up to three times its size and a hundredth of the tensor | At the usual size it is 0.20, and a model from earlier in a load raises that | 2.5M cells and a grain of 0.12. The search takes twice as long |
| A search's core shrinks toward a grain of 0.04, down to 0.3 of its size | An inventory lists nothing near that. Looks keep their size, since no lift corrects their noise | Refreshes of 11M to 13M cells took 3.9, 3.2 and 3.4 s for 6.0, 3.8 and 4.7 |
| A coarse core reports no find under its grain | Beside a dense service its inventory listed 1,000 patterns of chance, and each lift gained nothing | Eight refreshes of 3.4M to 4M cells took 14.5 s for 22.6 |
| An open contest seeks its seeds in 4M of a member's cells, or enough that a pattern which matters has 500 | On the real machines the sieve for long fibers was 82% of a contest, and 600 cells shared each of its sums | Not measured at that size |

With only the first two changes, the same 12 machines made each refresh with one core and one lift. The load's took 135 s, and its core led by 3.9 allowances, of which the lift gained 2.6. An expiry's took 188 s beside a feed, for a lead of 0.39 and a gain of 0.06. Such a lift now ends before its sweep.

**The budget.** On a member with 20M cells, a run of sweeps follows only one that gained 0.4 allowances, and not 0.15. The last run's gain is then owed, as is that of a fifth run on any tensor, which used to be forgotten. It is booked as change since the last sweep, so it outlives failures, no check clears it, and it calls for the next refresh. A hard limit on sweeps was rejected on paper: a model that still gains an allowance cannot be published anyway. No run of ours reached this budget outside its test.

A lift with reserves ends the search even if its lead is not collected. It has weighed every pattern that showed half of what matters, so a false lead has displaced nothing. If those patterns do not fit in its columns, open contests follow as before.

## On 48 machines

Each of the load's two middle refreshes had one core and one lift, with grains of 0.05 and 0.11, and no open contest. They took 42 and 119 s. From the end of its first scouts the root searched for 7 and 2 s of that, and for 2.4 s in the last refresh, at 32G cells.

## The 2%

Drawn scenes of 3M cells, with nine versions each. None is large enough for a core to grow.

| Build | Seeds | Versions | Missed | Worst |
|---|---|---|---|---|
| fac59236, reserves | 3101 to 3104 | 36 | 0 | 0.9959 |
| f3415a31, sizes and coarse cores | 3111, and 3113 to 3116 | 45 | 0 | 0.9933. Before this work, 3114 and 3116 had 0.9919 and 0.9920 |
| 25b6f32c | 3112 | 9 | 1 | **0.9705**, from [an older bug](bugs/a_crowded_model_loses_its_fit_between_refreshes.md) |
| 3a7e050c, with its fix and the other work on speed | 3121 to 3130, and 3132 | 99 | 0 | 0.9930, seed 3125 |

Seed 3131 was cut off unfinished, and is not counted.

## What failed, and wrong guesses

**Reserves from half of what matters were too few.** On 40 square communities, 5 of 30 seeds fell short, to 0.986 of the best model. From a quarter on, one had 0.997 and the others 1.000. Cores and contests without reserves had 1.000 in all, in 204 steps over all cells against 30 lifts.

**A search that had unfolded a pair got no reserves** at first, and nor did one whose weakest component was far below the others. Both are common in a load.

**A grain of 0.06 for small tensors gained nothing at 40M cells:** 0.48 us an entry for 0.49. The servers were then sampled too, and the reserves that this called for took a third more memory.

**Twice the seeds in an inventory's party** took it from about 12 parties to 10, and looks from 1.22 to 1.33 us an entry. Its last parties each add one pattern that is near its bar.

**A probe before each look, so that the last inventory might stand,** spared one inventory in eight. An inventory is three quarters of a look's work on the root, and looks are no faster than they were.

**We hoped to skip contests whose pruning keeps no scout.** There were none in 28: a scout that loses is merged into some component.

**Tries on other workers were not built.** They were 0.7 to 2.4 s of the real refreshes of 29 s to over 10 minutes. A helper would need the core, which is 10 to 30 MB to send and 150 bytes a cell to search. A team's calls wait for every member, so the slowest helper would set the time, and it may be five times slower than the root.

Not tried: drawing labels by what the model leaves unexplained. By the first table it should give the same grain with about a third of the cells.
