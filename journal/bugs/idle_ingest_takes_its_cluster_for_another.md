# idle_ingest_takes_its_cluster_for_another

**Found by:** a model testing upgrades

**Showed:** A follower of two nodes on 0.6.0 was idle while two more joined, one of the first left, and all were upgraded, rebooted and resumed. It then got 421 for ever.

**Cause:** A resumed cluster had to have seen each of the client's machines leave, and departures were noted only from protocol 7 on.

**Fix:** A copy [is a trial](../trials.md), so the list of former members is gone.

**Test:** `test_an_idle_follower_knows_its_cluster_after_changes_that_were_not_counted` in `tests/backup/test_trials.py`
