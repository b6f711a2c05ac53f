# retention_starts_the_held_refresh

**Found by:** a model testing recent fixes

**How it showed:** Upgraded nodes with `--retain-hours` refused with "needs a higher limit for its first refresh". After one bin's time the window moved all the same.
Expiry is a full refresh, and the tester saw 428 MB under limits of 350 and 400.

**Cause:** `WindowSchedule` took any refusal for a full cluster, whose window moves by the clock. [The hold](refresh_after_upgrade_passes_limit.md) guarded only the refreshes that a pause starts.

**Fix:** [Another fix](one_refused_batch_expires_history.md) counts only refusals that expiry could end, and the tester's script then passed twice. But a shorter `--retain-hours` still moved the window.
Now the window is not checked at all under that refusal.

The refusal begins only once a node knows its room, so [the window also waits for that](shorter_retention_at_upgrade_passes_limit.md).

**Test:** `test_the_window_does_not_move_while_that_refresh_is_held_back` in `tests/upgrade/test_previous_protocol.py`. Both cases failed before that other fix, and the shortened one after it too.
