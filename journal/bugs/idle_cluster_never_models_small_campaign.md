# idle_cluster_never_models_small_campaign

**Found by:** a model testing the fit and the factors.

**How it showed:** A scan with 16 times the weakest component's weight got no component in an idle cluster.

**Cause:** Only growth started refreshes.

**Fix:** Once the stream has stopped, a model that is not exact gets a full refresh (`RefreshSchedule::is_owed`).

**Test:** `tests/model/test_idle.py`.

**Cost:** An idle cluster may publish one more version, 2 s or more after the last batch.
