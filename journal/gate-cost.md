# What the gate costs

The aim was three times the entries a core-second of 0.5.0 on one node, at a p99 of 1 s. **It was missed by far.** Probes and looks became cheaper, but
[mending rows](bugs/K8.md#how-it-ended) and [sealed files](sealed-files.md) came in the same release, and a whole node is a tenth slower.

`tidecp bench --window 200M --nodes 1 --threads 8 --readers 20 --seed 4107`, in turns, on a virtual machine of 32 cores that ran nothing else:

| Build | Entries a core-second | p99 freshness | In the background | Fit |
|---|---|---|---|---|
| 0.5.0 | 290,000; 333,000; 302,000 | 1.33; 1.34; 1.39 s | 64% | 0.334 to 0.336 |
| 5137b104 | 271,000; 257,000; 284,000 | 1.51; 1.49; 1.32 s | 56% | 0.335 |

## Where the time goes

Nanoseconds an entry, from `perf` on a node with a window of 300M, on a busy machine. The profile is of one run at a309b6e7's changes, before cells were sealed and before the last two changes below.
The final build was not profiled. The limits are estimates from bandwidth and cache misses.

| Stage | Limit | 0.5.0 | That run |
|---|---|---|---|
| Probes and looks | 45 | 941 | 261 and 155 |
| Full refreshes | 70 | 296 | 487, for two |
| Rounds and flushes | 50 | 347 | 106 and 197 |
| Mending rows | | 0 | 261 |
| Apply and merge | 70 | 274 | 261 |
| All else | 80 | 400 | 340 |

The last two rows alone are over four fifths of the 725 that the aim allows. So no change to the model's steps can meet it by itself.

## Each change

From profiles of `fit_study` on one thread, over an hour and a half of the standard stream, one run each.

| Change | Size | Before | After |
|---|---|---|---|
| A miniature keeps the energies of its slices, and weighs only new changes (d37bb047) | 300M | Drawing large pieces took 195 ns | Not measured apart from the next |
| Fine seeds fetch their sums ahead, and large pieces are found by their counts (a309b6e7) | 300M | Probes 420 ns; a look 4.1 s | 220 ns; 2.1 s |
| An unfolding that lost rests for up to three full refreshes (a309b6e7) | 300M | It took 251 ns, and lost 1.4 of the allowance | Full refreshes fell from 480 to 160 ns |
| A tighter bound (ff13700b) | 30M | 35 looks and 75 probes, 3,290 ns | 17 and 104, 2,600 ns |
| A lighter sample of sources (dd483652) | 5M | Rounds and catch-ups 1,710 ns | 1,260, on another seed |
| Quick probes start at up to 80% of the room (dd483652) | | | Not measured alone |

## A tighter bound

Probes failed on the cross term. Rivals have about 0.6 of the allowance and suspects 0.02, so adding their norms gives 0.2 more than the rival, against each of seven weak components.

But a pattern's energy is a sum over time bins, and nearly all changes fall in the newest. If no rival has more than o in the *open* bins, and a suspect has s, the rival gains at most 2 sqrt(o s) + s.
So a look now sends a second party of scouts over the open bins alone. It takes for o the best of those finds and of the usual finds' parts there, and a tenth more. Changes to earlier bins are booked in full, as the gate books them.
A probe owes the lesser of the two bounds. At 30M cells o was 0.07 to 0.2, and debts fell by half.

The new bound trusts scouts as the old one does, and no more. It is not used at a very poor fit, where splits are rivals, or between a full refresh and the next look.

| Check, on new seeds | Versions | Worst ratio to a refit |
|---|---|---|
| `bench/pinned_fit.py`, seed 7121, standard and communities, 2 to 2.7M cells, cut short | 6 | 0.996 |
| `fit_study`, many-campaigns 7131, both kinds of factors, short refits | 12 | 0.998 |
| `bench/sudden_fit.py`, signed seeds 7101 to 7104 and nonnegative 7111 to 7114 | 128 | 0.993 |

Those sudden scenes had under 100,000 cells, and so no looks. Only the `OpenBins` tests in `src/cp/search/miniature_test.cc` attack the new bound, so the study of 1,000 versions is still owed.

## Not built, and why

| Idea | Why not |
|---|---|
| Probe only the new changes, and add the norms | A batch's best find has a norm of 0.03. That adds about 0.15 of debt, so it spares two probes in three at best, and a probe of one batch costs a third of a full one |
| A cheap bound on the changes' spectral norm | It is at least as loose as that |
| A coarser miniature for early probes | It would keep 7 hosts of a block that matters, and weaken the gate |
| A sweep that leaves out time and ports | It saves two fifths of a sweep, but the pace would not see what it leaves |

Masks for the sparse rows in `sums_on_nonzeros` were written, and dropped unmeasured when that kernel learnt to read files.

## Wrong guesses

- **Fans slow the standard stream.** At 300M cells it has none.
- **A few sources' cells are cheap to find.** A block's span of indexes covers other tiles' sources too, so 4,000 scattered sources meet a large share of the blocks.

## What is left

[One chooser](moves.md), and [one audit and an expiry with no full refresh](open-bin-probes.md), came later. At the time:
Checks, and the rare pass that solves all sources, still run on the rounds' thread. A flush that has early destinations reads every file.

## After the redesigns

These followed: [open sums](open-sums.md), [probes of the open bins](open-bin-probes.md), [a table of counts](count-table.md), [calm rounds](calm-rounds.md) and [incremental surveys](incremental-surveys.md).
**The targets for the p99 are now met, and three times the work is still missed by far.** Every run passed its audit.

| `tidecp bench` | Build | Entries a core-second | p99 freshness, s | Preload, s |
|---|---|---|---|---|
| `--window 300M --nodes 1 --threads 8 --seed 5411`, in turns on a machine that ran nothing else | 0.5.0 | 293,000; 305,000; 242,000 | 2.51; 1.93; 2.01 | 70; 73; 66 |
| | 88349c64 | 343,000; 381,000; 342,000 | 0.85; 0.76; 0.74 | 83; 75; 81 |
| `--window 600M --nodes 9 --threads 3 --seed 5412`, once each on a quicker, idle machine | 0.5.0 | 222,000 | 1.36 | 150 |
| | d72d2646 | 247,000 | 1.26 | 75 |

That is 1.17 and 1.11 times, with equal fits. The stages' own figures promised more, but most were taken on a busy machine, and against a build that was slower than 0.5.0.
A window of 8 hours also gains nothing from the expiry without a sweep. [A later profile](work-per-core.md) says why one node's preload is slower.
