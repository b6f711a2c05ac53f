# upgrade_keeps_poor_model

**Found by:** a model testing the answers

**How it showed:** Three nodes of 0.4.0 had fitted [clients that rotate among servers](rotating_clients_stay_far_below_98.md), and were upgraded in turn.
At protocol 5 their versions had 0.76 to 0.92 of a refit's fit, both idle and after the next batch.

**Cause:** Nothing asked for a search when the protocol rose. The gate trusted the books of 0.4.0, and a pause starts no refresh of an exact model.

**Fix:** A summary now says whether this release has searched all its cells as new ones. That is a high bit of `swept.doubts`, so no format changes.
Until then a full refresh under protocol 5 takes all cells for new, and one is owed a pause's length after an attempt's first version, unless there is a backlog.
Like the others, it [waits for room](refresh_after_upgrade_passes_limit.md). In three runs of the tester's script the idle cluster then had 0.999 to 1.000.

**Cost:** One full refresh after the upgrade, with the effort of a first load. It runs beside the rounds. If the model was distrusted, it follows the refresh that recovers it.
We did not time it on a large tensor.

**What is left:** Versions have the old model until that refresh ends. That took seconds here, but it waits for a backlog to clear and for a limit that holds it.
Closing the gate with `distrust()` would end that, but we did not build it: a node knows its room only once a version has been published, so the refresh would pass the limit or the cluster would never publish.

A cluster that still has a node of 0.4.0 has that release's faults. With the root on it and two nodes upgraded, the tester measured 0.895 here, and 0.373 to 0.975 in the scenes of three other fixed bugs.

**Wrong guess:** The same bit in `now.doubts`. It hid a doubt that was raised during the refresh, as `DoubtsRaisedWhileItRunsKeepTheGateClosed` showed.

**Tests:** `tests/test_inherited_model.py`. The second shows what is left, and is expected to fail.
