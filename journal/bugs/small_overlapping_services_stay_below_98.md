# small_overlapping_services_stay_below_98

**Found by:** a model testing the fixes to the fit

**Open.** At rank 8, a log of 3,400 cells stayed at 0.964 of a random start's fit, in about half of the clusters.

**Cause:** Not traced. The version is a local optimum, and an idle cluster does not search again.

0.4.0 has it too.
