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

**What 0.5.0 left:** Versions had the old model until that refresh ended, which waited for a backlog to clear and for a limit that holds it.
It did not close the gate, because a node knew its room only once a version had been published. The refresh would have passed the limit, or the cluster would never have published.

**Fixed in 0.6.0:** The gate is closed for an inherited model, and the workers measure their room from the share that they have recovered. The search starts 2 s later, unless the leader has refused batches for a lack of room by then.
It takes all cells for new even if the model is distrusted, so a recovery needs one refresh where it needed two. That also holds back the refresh that [could pass the limit](refresh_after_upgrade_passes_limit.md).
Meanwhile readers get the old release's last version, if the nodes have their tiles of it. A model that a cluster of 0.5.0 still carries is searched when [the new release takes over](../one-release-computes.md).

**Cost:** No version comes during the search, or until a limit that is too low has been raised.

**Wrong guess:** The same bit in `now.doubts`. It hid a doubt that was raised during the refresh, as `DoubtsRaisedWhileItRunsKeepTheGateClosed` showed.

**Tests:** The last two of `tests/upgrade/test_upgrade.py`, on folders that the real 0.4.0 wrote. Its model there has a fit of 0.128, where a refit has 0.140.
