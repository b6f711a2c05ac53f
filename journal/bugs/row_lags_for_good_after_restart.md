# row_lags_for_good_after_restart

**Found by:** a model testing the fit and the factors. It is K8.

**How it showed:** Changes that waited at a crash never reached their rows in an idle cluster. One row was 93% off.

**Cause:** Only more entries started the refresh that the recovery had called for.

**Fix:** Once the stream has stopped, a model that is not exact gets a full refresh (`RefreshSchedule::is_owed`). A
model with waiting changes is never exact. While a stream goes on, [the first flush](K8.md#after-060) solves them.

**Test:** `tests/model/test_idle.py`, `test_changes_that_waited_at_a_crash_reach_their_rows`.

**Cost:** As for [the idle campaign](idle_cluster_never_models_small_campaign.md).
