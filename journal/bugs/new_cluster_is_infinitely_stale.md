# new_cluster_is_infinitely_stale

**Found by:** a model testing the metrics

**How it showed:** A cluster that had had no batch reported an infinite `tidecp_staleness_seconds`, which fires `TidecpStale`.

**Cause:** The metrics took the lack of a version for unknown staleness.

**Fix:** Without a version, the figure is the time since the node last confirmed that no batch was acknowledged. So it stays small in an empty cluster, and grows if a first version fails to come.

**Cost:** None.

**Test:** `test_the_metrics_for_alerts_exist_before_the_first_batch` in `tests/findings/test_events.py`.
