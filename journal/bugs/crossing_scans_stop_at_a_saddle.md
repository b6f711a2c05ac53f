# crossing_scans_stop_at_a_saddle

**Found by:** a model testing the answers. 0.4.0 has it too.

**How it showed:** A host scan, a flood and a port scan crossed in one cell, and came in turn beside 30 services. The idle cluster stayed at 0.85 of a refit's fit, or 0.56 at rank 2 with no services.

**Cause:** Two components that cancel can hold all three. But while each holds one and they do not cancel yet, ALS is at a saddle, and the refresh ends. The third is too weak to win a contest.

**Status:** Open. No fix has been tried yet.

**Test:** `DISABLED_ScansThatCrossInTurnShareTwoComponents`, in `src/cp/search_test.cc`, is expected to fail.
