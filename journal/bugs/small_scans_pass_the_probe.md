# small_scans_pass_the_probe

**Found by:** a model testing answers. 0.4.0 has it too.

**How it showed:** Thirty scans of 150 ports came in one batch with 12,000 stray flows, in a tensor of 320,000 cells. The first version that covered them had 0.966 of a refit's fit.

**Cause:** The gate closed, and a probe opened it. Two or three of its 16 scouts found a scan, and the others a stray. `owed()` took the finds for the strongest patterns, and any other for as weak as the last find.
So it booked three scans. Looks went by the same rule.

**Fix:** Finds count as a sample. Every component that is weaker than the best find owes the difference, in probes, looks and checks. So one scan that is seen keeps the gate closed for all thirty.
A probe of a model with very weak components also draws fine seeds, as a look does, unless the cluster may hold a node of 0.4.0. The scene now has 1.000, and so have variants at rank 128 on three nodes, and at 1.5 million cells.
A probe that finds none of the patterns still clears them.

**Test:** `DoNotPassAProbeAmongStrays` and `AreOwedForEveryWeakComponentIfOneIsSeen`, in `src/cp/light_patterns_test.cc`.

**Cost:** More looks and full refreshes where many components are about as weak as the best rival. These figures include [the fix for small groups](small_groups_among_lasting_pairs_stay_below_98.md).
Each is one run of `fit_study --hours 8 --checks 0`, before and after, on a shared machine.

| Stream | Entries, after a preload | Looks | Full refreshes | Refreshes' microseconds an entry |
|---|---|---|---|---|
| Standard, seed 2 | 10M after 20M | 38, 37 | 1, 2 | 4.7, 4.9 |
| Standard, seed 3 | 10M after 20M | 49, 50 | 2, 2 | 6.3, 5.3 |
| Drift | 10M after 10M | 95, 103 | 9, 9 | 11.3, 12.8 |
| Standard, rank 128 | 2M after 4M | 24, 12 | 24, 42 | 55, 80 |

In two runs each of `tidecp bench --quick --threads 2`, the load went from 912,000-927,000 entries a second to 966,000-969,000, and p99 freshness from 6.0-6.3 s to 2.2-2.6 s. Nothing in the fix explains a gain, so take that as no loss.
