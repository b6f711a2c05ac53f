# two_resumes_at_once_lower_versions

**Found by:** a model testing the fixes to agreement

**How it showed:** Two resumes within a second put the numbers 2e11 ahead of the clock, so the next restore lowered `latest`.

**Cause:** The second `Renumber` was made before the first was applied. Its number was no longer ahead, which was taken for a wrong clock.

**Fix:** A `Renumber` whose maker trusted the clock adds nothing if the numbers are within three billion past its own. The two resumes share one jump.
One that is made just after the first was applied waits, also on a clock that is two seconds behind.

**Test:** `Skip.TwoResumesAtOnceStayWithTheClock`.

**Cost:** None.

**Rejected:** One order at a time at each node. Two nodes with equal logs can each carry out their own.
