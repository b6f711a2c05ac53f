# reported_fit_sticks_at_one

**Found by:** a model testing the fit and the factors.

**How it showed:** While an hour's last flows trickled in, versions reported 1.000 and the true fit sank to 0.967.

**Cause:** The cache counts a cell twice if the model predicted it. The estimated residual went below zero, was clamped,
and then nothing was ever unexplained or uncertain.

**Fix:** [The gate's bound](../gate-bound.md) does not use the estimate, and a negative estimate closes the gate. The
growth that is allowed between readings of all cells had a floor of 0.4%. It now falls with the misfit, and up to eight
times faster above a fit of 0.75.

**Test:** `src/cp/sudden_events_test.cc`, `TheFitStaysTrueWhileTheLastCellsOfAPerfectHourTrickleIn`.

**Cost:** Near a fit of 1, nearly every batch takes a full refresh.

**Wrong guesses:** The bound alone was not enough. The error was still 0.0055, because [the exact fit was
off](exact_fit_is_off_under_a_huge_scan.md).
