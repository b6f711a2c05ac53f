# small_overlapping_services_stay_below_98

**Found by:** a model testing the fixes to the fit. 0.4.0 has it too.

**How it showed:** At rank 8, a log of 3,400 cells stayed at 0.964 of a random start's fit, in about half of the clusters.

**Cause:** The version is a local optimum, and the search gave up after two escapes that gained nothing.

**Fix:** A tiny, new tensor of poor fit gets 30 escapes whatever they gain, two in three from nothing. Then 36 of 36 new clusters
kept the promise. It is still a random search, and a tensor that grows in small steps gets no more than before.

**Test:** None in the project yet. Only the script that found it was run.

**Cost:** A longer first refresh for such a tensor. It was not timed.

**Wrong guesses:** With ten escapes, one cluster in twelve still fell short.
