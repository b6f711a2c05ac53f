# An independent nonnegative refit

The 2% promise of a nonnegative cluster is against nonnegative refits. A weak refit would let any model pass, so the checker needed a strong one that shares nothing with the engine.
It was written without reading the engine's solver, and is `NonnegativeRefitter` in `tests/promises/refit.py`.

## What was tried

- **SciPy's sparse products.** Written, and never run: Debian's `python3-scipy` pulls in Boost 1.74's headers, which conflict with the 1.81 that we build on. The refit uses NumPy alone.
- **The signed refit's pruning.** Rejected on paper. It lets the other components stand in for a dropped one with any signs, and clamping afterwards would undo that. Pairs are merged
  into their best rank-1 fit instead, which is nonnegative by itself. That also joins two stretches of hours of one pattern, which dropping by weight cannot.
- **Random starts alone.** The best of five had 0.81 to 1.00 of the seeded refit on 18 scenes, and 0.84 to 0.92 on the real logs. They stay, since on a 2 x 2 x 2 parity tensor they
  reach 0.366 and the seeded refit only 0.293. A test that we wrote for another purpose showed that.
- **The seeded refit** has 16 contests of four kinds: scouts with their modes in a random order, scouts from a whole destination, regrowth after a quarter is dropped, and splits. We did not
  measure each kind alone. With 80 contests it gained under 0.0001 on each of the 18 scenes.

A wrong guess: we expected the signed seeded refit to bound it from above. It lost to the nonnegative one on 4 of the 18, by up to 15%. So the study's signed figure is the best of that
refit, signed sweeps from the version, and the nonnegative refits. The true signed optimum may be higher still, and the checker is weaker for signed clusters than for nonnegative ones.

## The study

`bench/sudden_fit.py` used to wait for each batch's version, on tensors of 4,000 cells. It now pins a version while further batches come, has crossing and overlapping scans, and goes up to
2.3 million cells. A version of over a million cells gets one random start and four contests. `bench/pinned_fit.py` stays, for long streams against the engine's own refits.

| Build | Seeds | Versions | Below 0.98 | Worst | Fit error | Over the signed fit: median, worst | Minutes on 6 busy cores |
|---|---|---|---|---|---|---|---|
| The first nonnegative solver | 1001 to 1069 | 1,040 | **1** | 0.9787 | 0.0002 | 1.000, 0.480 | 21 |
| d9802dc0, with two more moves in the search | 2002 to 2069 | 1,030 | 0 | 0.9917 | 0.0009 | 1.000, 0.498 | 16 |
| 50067e19 | 3004 to 3070 | 1,018 | 0 | 0.9922 | 0.0005 | 1.000, 0.673 | 19 |
| 6b26dce3, which solves a scan's victims again | 4026 to 4036, 4059, 4092 | 169 | 0 | 0.9902 | 0.0001 | 0.998, 0.562 | 9 |

The failure was the load of seed 1018, at rank 16 on binary values. Sweeps from the version gained nothing, so the search was at fault. Each run has only 6 to 9 versions of over a million cells.
The best refit from nothing had as little as 0.86 of a version's fit, so in some scenes the engine's search is the stronger one, and the check there says little.
Signed clusters of 0.5.0 had a worst ratio of 0.984 in 165 versions, on seeds 7 to 16, 22 and 33.

Nonnegative factors cannot follow clients that take turns among servers, as signed ones can. In the first run, the scenes with no such service had 336 versions, of which 17 were under 0.98 of the signed fit,
and the worst had 0.914. Their 60 versions after crossing scans had 0.951 or more. The scenes with one had 704 versions, 172 under 0.98, and the worst had 0.480.

On the real logs at rank 32, four versions of each had 0.9998 or more of the best independent refit. On `one-host-72h` the seeded refit and the cluster agree to 0.0001, from different starts.
