# small_overlapping_services_stay_below_98

**Found by:** a model testing the fixes to the fit. 0.4.0 has it too.

**How it showed:** At rank 8, a log of 3,400 cells stayed at 0.964 of a random start's fit, in about half of the clusters.

**Cause:** The version is a local optimum, and the search gave up after two escapes that gained nothing.

The better model has components that cancel. In 200 tries each, no contest or regrowth found it. One crossing with a random start in three did.

**Fix:** In a tiny tensor of poor fit, each 0.5% of new energy allows one more escape that gains nothing, up to 30. It is still a random search.
Replays that sent the log in 5 or 22 steps had 4 of 54 versions under 0.98. With the fix, in 5, 22 or 40 steps, none of 156 was, and the worst had 0.989.

**Test:** `src/cp/search_test.cc`, `OverlappingServicesKeepThePromiseWhetherTheyComeWithTheNoiseOrAfterIt`.

**Cost:** In those replays a batch took 0.10-0.13 s of processor time, where it had taken 0.03-0.04 s.

**Wrong guesses:** With ten escapes, one cluster in twelve still fell short. The first fix gave 30 only to a tensor that was nearly all new.
