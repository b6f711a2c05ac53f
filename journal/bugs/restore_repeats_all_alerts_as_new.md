# restore_repeats_all_alerts_as_new

**Found by:** a model testing upgrades and restores

**Showed:** After `restore`, every old event came again under another `cluster`.

**Cause:** The bookmark and `cluster` went by the first id, which a restore lost.

**Fix:** A restore carries [the lineage](../lineage.md). The same mistake made `events --follow` skip a new cluster's first events, and let the Python client take a new cluster for its own. The first now starts over, and the second gets 421.

**Cost:** A Python client that outlives its cluster must be made anew.

**Test:** `test_alerts_and_a_pipe_go_on_through_a_restore` in `tests/backup/test_lineage.py`, and `test_no_client_takes_a_new_cluster_for_the_old_one`
