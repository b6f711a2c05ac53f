# restored_cluster_refuses_after_member_change

**Found by:** a model testing restores

**Showed:** A cluster was restored in place, and later lost a member. It then answered 421 to each new command that still named that member. With a trial on two retired machines, `ingest` went on to the trial and exited 0.

**Cause:** The [guard against trials](../lineage.md#whose-place-is-it) kept all of the backup's URLs as the original's, and left out only those of present members.

**Fix:** A restore leaves its own URLs out of that list, and a member that leaves takes its URL out too. A restore on most of the backup's machines still refuses a URL of the others, but says that it is in place. The client then takes it unless the original answers, however few of its URLs lead there.

**Cost:** A trial on most of the backup's machines gets a new client while the original is silent, even with half of its URLs or fewer. Nothing tells it from a restore after a disaster.

**Test:** `test_a_restore_in_place_serves_a_client_that_names_a_former_member` and `test_a_restored_cluster_sends_no_client_to_its_own_trial` in `tests/backup/test_trials.py`
