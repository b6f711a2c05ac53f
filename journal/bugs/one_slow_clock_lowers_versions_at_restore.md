# one_slow_clock_lowers_versions_at_restore

**Found by:** a model testing the operator's tools

**How it showed:** With one node's clock ten minutes behind, a second restore that was resumed at that node lowered `latest`.

**Cause:** The numbers after a resume followed that one clock.

**Fix:** Each node that is present tells its time, and the middle one counts. Of two it is the later.

**Test:** `Resumes.OneWrongClockDoesNotSetTheNumbers`.

**Cost:** None. If half of those clocks are wrong, nothing is left that could order two restores.
