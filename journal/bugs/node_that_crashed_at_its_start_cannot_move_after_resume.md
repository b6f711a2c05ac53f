# node_that_crashed_at_its_start_cannot_move_after_resume

**Found by:** a model trying to break the fixes to resumes

**How it showed:** It was turned away, in 5 of 5 runs with a sync of 5 ms or more.

**Cause:** The fix of [replaced_machine_retakes_seat_after_resume](replaced_machine_retakes_seat_after_resume.md) wants
equal last boots, and the node knows its own only up to its stored commit index.

**Open:** No fix was tried.

**Test:** Its script in `tests/known_issues/`.
