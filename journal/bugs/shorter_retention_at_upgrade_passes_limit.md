# shorter_retention_at_upgrade_passes_limit

**Found by:** a model testing recent fixes

**How it showed:** Three nodes of 0.4.0 stopped with every batch published, and started upgraded with a shorter `--retain-hours`.
The refresh that [should have been held back](refresh_after_upgrade_passes_limit.md) ran, and they peaked at 363 to 388 of 350 MB.

**Cause:** [The window stands still under that refusal](retention_starts_the_held_refresh.md), but a node knows its room only once its attempt has published a version.
The window was checked in the attempt's first steps, before the refusal was recorded, and expiry is a full refresh.

**Fix:** While the model is that of 0.4.0, the window waits as the owed refresh does: for a pause's length after the attempt's first version.
In three runs of the tester's script the nodes then peaked at 88 to 91 MB. With a limit of 2,000 MB the window moved.

**Cost:** Until the first full refresh after the upgrade, each attempt's first check of the window comes a pause later, which is 2 s for a small tensor.
If the owed refresh is due by then, it goes first, and expiry is a second one.

**What is left:** Both wait for a time, not for an answer. A refusal that takes longer than the pause to be recorded comes too late. The tester saw it take 0.3 s.

**Test:** `test_a_window_that_the_upgrade_shortens_moves_only_after_a_pause` in `tests/upgrade/test_previous_protocol.py`. Without the fix the window moved 1.4 and 1.7 s after the node's start.
It checks the wait and not the peak, which on a busy machine would depend on that race.
