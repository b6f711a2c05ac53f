# late_rows_of_a_short_window

**Found by** a review of what patterns miss.

**How it showed:** with a window of 48 hours, a scan of 200 ports that came 35 hours late made no pattern. With 75 hours it did.

**Cause:** a late hour was read whole against the present memory, which knows 26 hours. All fibres of an older hour would have seemed new, so such hours were skipped.

**Fix:** workers keep the late rows, and [judge only those](../reading-a-cell-once.md), of any hour.

**Tests:** `test_a_late_scan_within_the_window_makes_a_pattern`, `Detector.LateRowsOfAnyHourOfAShortWindowAreJudged`, and `Detector.AHeavyLateFibreIsJudgedByTheOtherCallersOfItsPort`.

**Left:** such rows are still judged apart from the rest of their hour. Those that a failure overtakes before the next search are only learnt.
