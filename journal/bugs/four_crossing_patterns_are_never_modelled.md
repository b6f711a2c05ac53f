# four_crossing_patterns_are_never_modelled

Found by a model testing the fixes of the fit. An idle cluster with default settings keeps 0.93 to 0.96 of a refit's fit for good.

- Promise: BR7, MO1.
- Trigger: plain use, a variant of fit/crossing_scans_are_never_modelled. Half a million cells have four large services and 28 small ones. Each of 13 attackers has called one victim on one port in every hour. Then it sweeps that port and scans the victim's ports, while the victim is flooded. Each of the four patterns has 0.66 of a small service's energy. In the control they share no label. The refit is NumPy's ALS, started from the planted parts. `--verify` uses the product's own refit, which shows it only at times: it gave 0.967 and 0.982 where NumPy gave 0.931.
- Cause: two signed components hold all four patterns, which are worth 2.6 services. Folder in src/cp/search/fold.cc weighs only triples, and those are worth 1.98. Chooser::restart() in src/cp/search/effort.cc runs no refit, since SearchPolicy::is_decisive() asks whether ONE pattern outweighs the allowance. Each has under half of it, though all together have 20 times it. So the fix does nothing once a few services are much larger than the rest.
- **Fix.** Folds take groups of any shape, from an [inventory](../inventory.md) of all that is left out. That entry has the cost. The scene now has 1.000 of the planted fit.
- **Test.** `CrossingPatternsTest`. Before the fix, four patterns in two components had 0.932, four in three 0.941, and eight in four 0.938. Its scenes of five and nine passed already.
