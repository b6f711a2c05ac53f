# running_forwarder_turns_to_trial

**Found by:** a model testing restores

**Showed:** In an outage, a trial was founded at a forwarder's only URL, and restored 20 s later. The forwarder ended a live finding, and never came back.

**Cause:** It took the empty trial for a new cluster, and a restore keeps that cluster's id.

**Fix:** The forwarder keeps the client of the cluster that it left. Once the new cluster has an id of that one, the old client takes over again, and judges it as a sender does.

**Cost:** A restore after a disaster gets the forwarder only if it gets the senders too, however long it was empty.

**Test:** `test_a_forwarder_leaves_a_new_cluster_that_becomes_a_trial` in `tests/backup/test_trials.py`
