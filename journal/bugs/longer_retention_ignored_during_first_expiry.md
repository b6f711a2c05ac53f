# longer_retention_ignored_during_first_expiry

**Found by:** a model that recorded and checked histories, and one testing the operator's tools

**How it showed:** All nodes had 2 hours by mistake. One came back with 48 while the first expiry's refresh ran. The
cluster took up the 48, and then deleted the history all the same. The short window stayed, so rows inside the 48 hours
were dropped too.

**Cause:** Nothing ended an expiry that had begun, and a window counted as too short only if it was already published.

**Fix:** The record of a longer retention starts a new attempt, which voids all unpublished work, so no later version
moves the window by the old value. A window that a load has saved ahead of any version counts as too short too.

**Test:** `StateTest.ALongerRetentionVoidsAVersionThatAShorterOneHasBegun`.

**Cost:** A refresh that is under way when retention is lengthened is done again.

Before the cluster speaks protocol 5 that record cannot do more than it does in 0.4.0.
