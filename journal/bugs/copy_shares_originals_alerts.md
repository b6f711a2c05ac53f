# copy_shares_originals_alerts

**Found by:** a model writing tests of the open bugs

**Showed:** A copy and its original sent an older finding with the same `cluster`, so either could end the other's alert.

**Cause:** The name was the lineage's first id, which had to survive a resume and a restore.

**Fix:** The ledger notes a `branch` when most members change their addresses at once, or a restore has half or fewer of its backup's. The name is made of both. A move looks like a copy, so a bookmark keeps its name for a descendant, unless a forwarder of the ancestor still runs in that state folder.

**Not chosen:** the newest id, which needs no ledger. A lone node resumes at each reboot, so two forwarders would soon name one cluster differently.

**Cost:** After a move, a forwarder with no state uses a new name. A forwarder that is turned to a copy with the original's state keeps the old one. Below protocol level 7 no branch is noted.

**Tests:** `test_a_copys_events_can_be_told_from_its_originals` and, for the opposite error, `test_a_forwarder_that_moves_with_its_cluster_keeps_the_name`, in `tests/backup/test_lineage.py`
