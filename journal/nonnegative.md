# Nonnegative factors

## The problem

On the 72 hours of one real host, 26 of a signed model's 32 components were `cancelled`, and the first on the victim's page named a host on a port that it never used.
Nonnegative components cannot cancel. They were to become the default for flows once their fit had 0.98 of the signed fit on every generated scenario, and 0.95 on the real logs.

**They are built, and keep the 2% against nonnegative refits. But that condition does not hold, so the default is still signed.** `kFactorsOfFlows` in `src/tools/cli/node_flags.cc` switches it.
With it switched, the 236 tests of the 22 Python files that are nearest to the model passed. The other files were not run so.

## The ratio to the signed fit

Each figure is the worst of four versions, with 2M entries in batches of 500,000, at rank 32 and on seed 21, which was not used in tuning.

    build/fit_study --factors KIND --scenario S --seed 21 --hours H --entries 2000000 --batch-entries 500000 --checks 4

| Scenario | 8 hours | 24 hours | | Scenario | 8 hours | 24 hours |
|---|---|---|---|---|---|---|
| standard | 0.998 | 0.997 | | classic | 0.999 | 1.001 |
| **drift** | 0.983 | **0.943** | | steady | 0.998 | 1.001 |
| **hot-destination** | **0.978** | 0.980 | | many-campaigns | 1.000 | 1.000 |
| deep-backfill | 0.995 | 0.993 | | shifting-heavy-hosts | 1.002 | 1.002 |
| spoofed-flood | 0.996 | 0.989 | | backfill | 1.001 | 1.002 |
| five-minute-bins | 0.997 | 0.994 | | one-off-flood | 1.002 | 1.001 |

On seeds 11 to 13, `drift` ended its 24 hours at 0.937 to 0.945, and the first three hours of `hot-destination` had 0.976.

| Other data | Ratio |
|---|---|
| one-host-72h, loaded at once, and in batches of 3,000 | 0.975 and 0.975. The worst of eight versions on the way had 0.913, at 10,000 cells |
| three-hosts-labelled, at once, and in batches of 700 | 0.996 and 0.985. The worst on the way had 0.934 |
| one-host-72h repeated to 6M flows | 0.972 |
| Three scans that cross, at rank 2 and at rank 3 | 0.528 and 1.000 |
| The same beside 30 services at rank 32, with no strays and with 100,000 | 0.869 and 0.972 |
| With the strays, beside 29 services and beside 40 | 1.000 and 0.976 |
| The scenes of `bench/sudden_fit.py`, 1,040 versions | Median 1.000, worst 0.48. The poor ones seem to be those whose clients take turns among servers |

### The gap is the model's

The condition was meant to catch a weak search. So the two misses were searched in other ways, also by the NumPy HALS of `tests/promises`, which shares no code with the product.

| Fit | `drift`, 24 hours, 666,000 cells | `hot-destination`, first 3 hours |
|---|---|---|
| The product | 0.2239 | 0.3573 |
| With 60 times its free work | 0.2239 | |
| NumPy's seeded search | 0.2239 | 0.3573 |
| NumPy, from the 80 strongest nonnegative parts of the signed model | 0.2240 | 0.3571 |
| NumPy, from three models of 8 hours each, joined and pruned | 0.2240 | |
| Signed | 0.2380 | 0.3661 |
| Nonnegative at rank 36, 40 and 48 | 0.2330, 0.2409, 0.2548 | |

Searches that start so differently end at the same fit. That is evidence and no proof. On `drift` the signed model earns its 6% by the very thing that misleads: it has weights of up to 8,710,
where the nonnegative components on those servers have about 170.

## The row solver

Six places solved rows, each with its own inverse. Now all call `RowSolver`. For nonnegative rows there were two candidates:

- **HALS**, as in the prototype. It needs the old row as its start, but sweeps write their sums over the old rows to save memory, and faint rows have none. It is also inexact, and the gate's estimates assume least-squares rows. It was not built.
- **An exact active-set method**, which needs no start. The normal matrix has no negative entry, so a column whose sum is negligible can be left out at once, and most rows keep one or two. Exact rows also leave <X - M, M> at zero, on which looks and faint rows rely.

Activating all gaining columns before the first back-substitution took the solver's main loop from 9.6% of a run to 7.0%. The whole solver then had 17% of a run that was mostly random starts.

A round solves the same equation as before, with the bound. The cache then forgets how firmly a zero entry was held at zero, so I expected the reported fit to drift more.
It hardly did: the worst error over every version of a 4M-cell stream was 0.0005, against 0.0003. A flush's sum of two steps can go below zero, and is cut off there.

## The search

The search mixes columns by signed matrices, from their Gram matrices alone. Commit 86ff9ff2 has the ways to adapt that. Each figure is the worst ratio to the signed fit of eight versions, with no free work and no random contests.

| Way | steady | classic | standard | drift, 8 hours |
|---|---|---|---|---|
| Nonnegative scouts, signed pruning, negative entries dropped | 0.989 | 0.993 | 0.987 | 0.977 |
| Pruning by nonnegative least squares too | 0.989 | 0.993 | 0.987 | 0.977 |
| No polish after pruning | 0.989 | 0.993 | 0.987 | 0.977 |
| A sweep of the wide model before pruning | 0.995 | 0.998 | 0.987 | 0.980 |
| **Signed scouts**, negative entries dropped | 0.999 | 0.999 | 0.989 | 0.981 |

I had expected pruning to be the hard part. It made no difference, and is unchanged. The scouts did: where one component blends two patterns, the residual has both signs, and a nonnegative scout sees only a part of what parting them gains.
The gate needs the whole gain too, so probes and looks send signed scouts as well.

**But some signed finds gain only by cancelling.** With signed scouts alone, looks on the standard stream kept calling for sweeps that gained nothing: 57 and 35 full refreshes on two seeds, against 10 and 7.
So a lost contest now records what its finds promised in vain, and later finds with negative entries have that much taken off (`search/negative.h`). In the first half of that stream the two seeds then had 15 and 9, where they had had over 22.
The same for splits took the enlarged real logs from 25 full refreshes to 7, where signed factors take 2. A fixed discount was ruled out on paper: it hides a real gain whenever the weakest component is worth more than the allowance.

### Local optima

The first study of 1,040 pinned versions had one failure, a load at 0.979. Four narrow components held what one broad one holds half of, and two held what five should. No single exchange gains there.
A signed model slips out through components that cancel for a while. Commit d484d75e has the moves that were tried, on that load and a second hard one with eight seeds each, and on 157 like scenes with no free work.

| Moves | Of 16 runs, below 0.99 of the best known | Of 157 scenes, below 0.99 |
|---|---|---|
| None | 6 of the first load's 8 | 16 |
| Parting, and regrowing random components | 3 | 6 |
| Parting, and regrowing the weakest | 1 | 5 |
| The same from random columns | 0 | 5 |
| **Half from random columns, with a parting before it is judged** | 0 | 3 |
| Random components from random columns | 6 | |

The last column allowed four idle moves, and the product allows two unless free work buys more. With no free work the worst scene stayed at 0.93, where a broad component had to become six at once. With the usual free work it had 0.997.
A tensor with a miniature gets neither move, since each reads all cells about ten times. Rehearsing them on the miniature is untried.

A second study on new seeds then had 1,030 versions and no failure, with 0.9917 at worst. It ran before the discount of splits, which changes only looks at a fit below 0.25.

Folds, rides and unfolding serve only components that cancel, and do not run for a nonnegative model.

## What it costs

Processor time over that of signed factors, in single runs on a busy machine:

| Stream | Ratio |
|---|---|
| standard, 3M to 4M cells, small batches | 1.07 |
| The real logs as they are | 1.0 to 1.1 |
| The scenarios above, which are all loads of under 2M cells | 0.9 to 3.3 |
| Raw counts, and rank 128, under 1M cells | 2.3 and 1.9 |
| The real logs repeated to 6M flows | 2.8, since probes do not clear and looks take their place |

On loads of 1M and 2M entries a full refresh's heap rose by up to 26% more than a signed one's. So parting and regrowing need 1.3 times the room of an escape.

## Choices at the edges

- **Negative counts.** Flows have none. A generic tensor that asks for nonnegative factors still takes them, since they are also how a client corrects a cell. A cell that stays negative is left unexplained.
  Scouts turn nonnegative once a challenger has lost, so such cells cannot draw them all.
- **A founder of 0.5.0** can neither read nor compute the new kind, so that cluster is signed. A node that was given `--factors nonnegative` then stops and says so.
- **Flags that name no kind** start a cluster of either kind, so old command lines keep working if the default changes.
- **A flood on a service's server** can leave a small extra component in a model with columns to spare: the flood's component takes the service's cells of that hour at that server, and a patch holds the hour's others. The fit is exact either way, so no contest removes it.

## The ratios again, before the release

The manual's main ratios were measured once more at c23b973b, on one node of `tidecp up` at rank 32. Each is the exact fit of the idle cluster after one load, by `ingest` or by `generate --entries 2M --seed 21`.

| Data | Signed | Nonnegative | Ratio |
|---|---|---|---|
| one-host-72h | 0.2152 | 0.2098 | 0.975 |
| three-hosts-labelled | 0.2422 | 0.2387 | 0.986 |
| `drift` | 0.2322 | 0.2176 | 0.937 |
| `hot-destination` | 0.2910 | 0.2897 | 0.996 |

## The ratios again in 0.8.0

With the search on a core, seed 8821 and 24 hours gave the same picture. The worst of four versions was 0.952 for `drift`, 0.982 for `hot-destination`, 0.989 for `deep-backfill`, and 0.990 or more for the other nine.
one-host-72h went from 0.911 to 0.975 in batches of 20,000, and three-hosts-labelled from 0.943 to 0.985 in batches of 5,000. Crossing scans and `sudden_fit` were not run again.
