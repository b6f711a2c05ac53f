# small_scans_in_noise_stay_below_98

**Found by:** a model testing the answers. 0.4.0 has it too.

**How it showed:** 660,000 cells with a fit of 0.05 got 30 small port scans in one batch. In every second scene the idle version had 0.953 to 0.969 of a random start's fit, while most components held stray flows.

**Cause:** Nearly all seeds fall on the noise, so a contest finds one scan or none, and the search stops. A random contest finds them all, but none was due.

**Fix:** One is due at about each allowance of changes, if the fit is below 0.25 and the model has components so weak that [light patterns matter](light_pairs_add_up_below_98.md).

**Test:** `src/cp/search_test.cc`, `ManySmallScansInNoiseGetComponents`.

**Cost:** Under a stream, nearly every full refresh of such a model holds two random contests.
