# The search on a core

It replaces [the search of 0.6.0](search.md#the-search-in-060), [its escapes](escapes.md), [rehearsals](rehearsal.md) and [the budgets for refits](decisive-patterns.md).
[Checks on cores](checks-on-cores.md) have since replaced the miniatures and the pool.
All times are processor times on a machine that was about twice oversubscribed, and each is one run.

## The problem

0.7.0 missed the 2% where a beacon crossed two scans (0.84), and among nonnegative ties (0.9765). Its 13 moves ran on all cells, so each was rationed by a budget of its own, and it could afford six random starts where one in nine succeeds.
A throwaway prototype had shown that a weighted sample of about a million cells ranks models to 1%, and that 32 starts on a sample pass those scenes.

## The design

| Part | File | What it does |
|---|---|---|
| Labels | `core_labels` | Keeps a label by a chance that follows its slice's energy |
| Core | `core_tensor` | Gathers the cells among those on the root, scaled by the roots of the weights. Calibrates the weights, and lifts a model back |
| Contest | `search` | Join, sweep, narrow, converge, keep if better |
| Plan | `plan` | Scouts, folds, and then independent tries on all threads. Random starts run on a core of the core, of 50,000 cells |
| Lift | `improve` | One sweep of the model, a core, a search, and two sweeps if that leads. When much is at stake, another core with a pool |

Three things differ from the prototype.

**The draw is a race.** The prototype compared a label's hash with its slice's energy, which no member knows. Members would have to send every label. Here each gives a label the time Exp(1) over its own part. The least of those has the right distribution however the slice is split, so each member sends only its first few. It also needs no scale, so a count of 1e12 crowds nothing out.

**A lift is a regression.** The prototype lifted from the core's labels alone, which throws away the rows that the model has. Here the found columns are written as combinations of the old ones plus a rest, and only the rest comes from the sample. We did not measure the two against each other.

**The pool is lifted only for a first model, and for a second core.** A steady refresh calibrates on the model's own columns, and so reads all cells for one sweep and two sifting passes.

## The benchmark

61 scenes of `bench/large_fit.py` (seeds 7001 to 7060, and 88020), not enlarged, were replayed: 756 versions of each kind. The reference is the best of ten random starts and the seeded refit of 0.7.0's `verify`.
Fixes were made on these scenes, so only the search's own seeds were new each time.

| Search | Signed under 0.98 | Worst | Nonnegative under 0.98 | Worst |
|---|---|---|---|---|
| 0.7.0, with no free work | 12 | 0.940 | 3 | 0.975 |
| The first draft | 7 | 0.820 | 3 | 0.976 |
| A pattern is decisive from 2 cells on, not 20. Dead columns are regrown | 4 | 0.961 | 0 | 0.994 |
| With free work. Two kinds of start less, the bar on the whole gain, and inventories of small patterns | 1 | 0.965 | | |
| Folds price components that cancel by their share | 0 | 0.981 | | |

## Each move switched off

Half of the scenes, 389 versions of each kind, at about the third row above. The counts are of versions under 0.98 and under 0.99.

| Off | Signed | Nonnegative | Seconds, both kinds | Verdict |
|---|---|---|---|---|
| Nothing | 0, 3 | 0, 0 | 327 | |
| Random starts | 15, 28 | 2, 8 | 92 | Kept. They are most of the cost, and of the gain |
| Inventory and folds | 2, 8 | 0, 0 | 330 | Kept |
| Twins | 1, 5 | 0, 0 | 324 | Kept. On a core of the standard stream, four of six tries gained 0.1 to 0.5 of the allowance |
| Rides | 0, 2 | 0, 0 | 314 | Kept. On one host's real logs, a ride took the fit from 0.2104 to 0.2151, which is 2.2% |
| A nonnegative model from nothing | 1, 5 | 0, 0 | 340 | Deleted |
| The weakest components grown anew | 1, 5 | 0, 0 | 287 | Deleted |

The one miss in three of those rows is the same version. With all moves on it missed for half of the seeds, from a cause that is below. The two deleted moves are in the parent of db2d6736.
Directed splits, rehearsals, escapes, the budgets, and the record of what was futile were never carried over, and their scenes pass. Unfolding and faint contests gain no fit. They stay for the scenes about readability and huge counts.

## What failed, and wrong guesses

**Nonnegative random starts were broken, and more moves hid it.** The tie of seed 88020 still missed in 6 of 12 versions with 32 starts. Meeting every start, lending all components and weaker rivals changed nothing. Regrowing the weakest components took a scene test from 13 misses in 20 to 1, so we kept that move.
Then a trace showed that 26 of 32 starts had lost one to three columns: exact nonnegative least squares zeroes a column early, and no sweep revives it. With scouts filling those, all 16 versions held, and the scene test had no miss in 20 without the move.

**A random start that won made every service a blend.** Services on one port form a matrix, which ALS may split in any way, so all 31 ids were lost for a gain of 0.86 allowances. Now another model first lends only the components that are new in some mode. A model that would begin to cancel must also gain what the gate has booked for that.

**That bar then held back gains that came in steps.** A web of crossing scans stayed at 0.961 for half of the seeds. Longer runs, a finer tolerance, more lending and two changes to folds each did nothing. The bar now applies once, to the whole gain, and the worst of ten seeds had 0.980.

**No group could replace a pair that cancels,** since either is dear while the other stays: 0.965 for three seeds of ten, and in 0.7.0 too. With each priced at its share, all ten had 1.000, and so had the web above.

**Merging labels with equal slices** would be exact. It took one host's logs only from 46,859 cells to 33,726, so it was not built.

**Audits on a core that is kept up** were not built. A label that joins later lacks its old cells, and with a large weight it then looks like a new pattern. Mending that needs the slices of the changes and a second reading of them, which is what the open miniature does. So probes and looks still use miniatures, and `cp/search` is no shorter than it was.

## Large tensors

| Trial | Result |
|---|---|
| The two scripts of a beacon that crosses scans, on real clusters | 1.001 of NumPy's refits, once each |
| 30 drawn scenes of three or four patterns along any modes, 2.3M cells | All over 1.01 of a model that holds 0.97 of the patterns |
| Seeds 88020 and 7002, nonnegative, enlarged to 1.6M cells and more | 0.994 or more of the small tensors' references, in 24 versions |

Those three ran before the last fixes. After them, `bench/large_fit.py` on real clusters gave these:

| Factors | Seeds | Versions | Worst |
|---|---|---|---|
| Nonnegative | 88020 | 12 | 0.9974 |
| Signed | 91001, 91002, 91003 and 91005, which were new | 48 | 0.9995 |

## What a second model broke

All runs were on real clusters, and all seeds but 7026 were new. The last two rows ran after the fix below.

| Scenes | Versions | Reference | Worst |
|---|---|---|---|
| The two scripts of a beacon, twice each | 8 | NumPy | 1.001 |
| Three or four crossing patterns, 60,000 or 1.3M cells, both kinds | 33 | NumPy, and 0.7.0 for the last version of a small one | 0.9999 |
| `sudden_fit.py`, both kinds | 96 | NumPy | 0.9981 |
| Many small crossing scans at rank 32 | 16 | NumPy and 0.7.0's `verify` | 0.9991 |
| Four of those side by side at rank 128, both kinds | 4 | 0.7.0's first version, since its `verify` timed out | 1.0000 |
| Seed 7026, not enlarged | 2 | NumPy and 0.7.0's `verify` | **0.9791** |
| 18 more tied scenes at ranks 16 and 32, signed | 162 | The same | 0.9894 |
| `large_fit.py`, one seed of each kind | 24 | NumPy | 1.0000 |

The miss had been put down to folds that are passed up and add up. But two such folds lead by 1.3 allowances, and are then made. A trace of a miss showed an empty inventory instead.
We guessed that its first party had been unlucky, and let it go on until two in a row were empty: 3 misses in 40 runs, against 1 in 24 before.
The cause was its bar. It lists only patterns with a third of the weakest component's energy, which is right for those that must share a component. Here six scans held six components, and the best pattern that was left out had just under a third of one. So nothing could fill the columns that a fold would free, and no fold led.
Now the first party's weaker finds fill those columns, and 80 runs had no miss. They do not lengthen the list, so no more parties are sent.
By itself that folded a campaign into two services for a lead of 0.43 allowances, since a weak find in the group passed for one that needs the fold. So such finds count only where the fold leads by a whole allowance, or is harmless. The 80 runs and the table's last two rows came before this second change, and 34 runs after it had no miss.

With fde87cb8, which doubts a core's gains below a fit of 0.25, both scripts gave 1.001 again. Two enlarged scenes gave 21 versions, 7 of them below that fit, and none was behind NumPy. But NumPy is 7% to 25% behind there. Against the small scenes' own fits, scaled for the strays, two of the 7 had 0.995 and 0.999.

## The cost

The standard stream, in `fit_study`. The first pair has 30M entries loaded and 15M more in batches of 100,000. The second has 160M, or about 115M cells, and 30M more in batches of 300,000. Each run had one full refresh after its load.

| | 30M, 0.7.0 | Now | 160M, 0.7.0 | Now |
|---|---|---|---|---|
| The first search | 32 s | 28 s | 103 s | 72 s |
| The next full refresh | 11.4 s | 6.4 s | 58 s | 71 s |
| Full refreshes, an entry | 760 ns | 450 ns | 1,930 ns | 2,370 ns |
| Probes and looks, an entry | 880 ns | 940 ns | 500 ns | 490 ns |
| The last version's reported fit | | | 0.31010 | 0.31209 |

So the aim of 250 ns is missed. At 30M, probes are most of the cost, and three quarters of a probe is its scouts.
At 160M the searches on cores took about 7 s, and sweeps of all cells the rest. The first core led by 0.61 of the allowance, and its lift gained 0.03. That called for a pool and a second lift, which gained 0.28: six sweeps where one would have kept the promise.
The lead was probably the luck of light labels. Miniatures discount that, and cores do not yet. That is the next thing to try, and then a pool that is kept from one refresh to the next.

One host's 72 hours of real logs, 46,859 cells in one batch, took 9.2 s for 11.7, with a fit of 0.2151 for 0.2153. The machine was too busy to time it on threads.
A sudden decisive change to 2M cells costs 15 to 30 s, most of it in tries that run side by side.

## Limits

- A fold that leads by under one allowance is passed up for the sake of readability. So seed 7026 has versions at 0.99 of a refit.
- A core has at most 3.6M cells. 0.7.0 searched all cells if the fit was so poor that no miniature would do.
- The root holds the core, and the other members wait for it.

## A core of noise

The tests of memory fill a cluster with 200,000 hosts that each make one flow. The fit is 0.03, so every small batch needs a refresh. Each took 15 to 19 s of one thread, against about 1 s in 0.7.0, and those tests began to time out.

A core of such a tensor has lone cells with large weights. Scouts "gained" 15 allowances by fitting them, which upset the model and bought every random start. The lift then gained nothing, and the false lead drew a second core.
Below `very_poor_fit`, a gain on a sampled core now counts only once its lift confirms it, and the next core then gets the full effort. Those refreshes take 0.9 to 1.7 s. The first one still takes 10 s, against 3.4.

At rank 64, the first refresh of 660,000 random cells took 38 s on the root's one thread, against 23 s for 0.7.0 on three nodes, and a test of memory timed out. The 32 random starts took 28 s of that, and gained 0.11 of the allowance.
Above rank 32 their number now falls with the square of the rank, to eight. The misses that called for 32 were at ranks 4 to 8. No scenes above rank 32 were judged after this change.
