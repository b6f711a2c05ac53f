# crossing_scans_stay_unconverged

**Found by:** a model testing the fit and the factors.

**How it showed:** With three scans that cross in one cell, at rank 2, an idle cluster stayed at 0.966 of a refit's fit.

**Cause:** ALS was stopped after 8 sweeps while it still climbed.

**Fix:** Where ALS creeps, runs of twice the length follow while one gains 15% of the allowance, up to five. The script
ends at 0.986. A random start is still better, since the ridge and the charge for cancelling hold the model back.

**Test:** `src/cp/search_test.cc`, `SweepsGoOnWhileScansThatCrossGain`.

**Cost:** Up to 240 more sweeps in such a refresh. The script's took 258 in all.
