# restore_leaves_two_alerts

**Found by:** a model testing the connectors

**Showed:** After a restore each finding had two alerts, and one outlived the finding by an hour.

**Cause:** The label `tidecp_cluster` changed, and the forwarder replaced its note of the alert without resolving the old labels.

**Fix:** The label now outlasts a restore, through [the lineage](../lineage.md). Whenever a finding's labels change all the same, the old set is resolved.

**Cost:** None.

**Test:** `test_alerts_and_a_pipe_go_on_through_a_restore` in `tests/backup/test_lineage.py`, and `test_no_client_takes_a_new_cluster_for_the_old_one`
