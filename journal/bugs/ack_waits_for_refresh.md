# ack_waits_for_refresh

Found by a model measuring 0.6.0: acknowledgements waited 13 to 26 s. On one node at rank 64, a batch of 10 rows that followed 500,000 random flows waited 14.6 s.

- **Cause.** Every version after an acknowledgement must cover that batch, so the leader admitted batches only with a publication. Behind a closed gate there was none until the refresh ended. An offer could not be taken back, so it could not get 429 either.
- **Why not admit everything.** The version must cover what comes during its refresh, and still be within 2%. Enough new entries close the gate again, and no version would ever come. So some batches must be refused.
- **Fix.** Once the gate has held a version for a second, the root tells the leader how many entries may join it (`Leeway`): 1% of the nonzeros, at least 10,000, and at most one full admission. If they close the gate again, the next check allows half of the gate's room, and a third none.
  An offer that does not fit waits 4 s. The record `TurnAway` then voids it, so its 429 is certain, and shortens the writers' queues until that version, so that nothing more is stored in vain. Small batches still pass.
- **Cost.** A version may need up to two more checks or refreshes. A large batch that used to wait 4 to 20 s gets 429, and is sent again. It needs protocol 7.
- **What failed.** The root's word first lapsed after 2 s. But the root says nothing during a long step, so batches waited again.
  Rounds beside refreshes took nearly full nodes of 120 MB to between 120 and 124 MB, from 110 to 114, in five runs each. So above 70% of its planned room, a cluster admits nothing beside a closed gate, and even small batches get 429 after 4 s. Three runs then peaked at 107 to 110 MB.
- **Tests.** `Stalls` in `src/testing/simulation/stalls_test.cc`, and `tests/model/test_long_refreshes.py`.
  `OfASenderWithOneBatchInFlightWaitsOnlyForANewClustersFirstRefresh` demanded that a batch of 30 entries wait out a refresh, and now demands that it joins that version.

**Open in a nearly full cluster.** Refusing its small batches also refused the new bins that move its window, and `test_later_hours_get_into_a_cluster_that_a_surge_has_filled` failed on a busy machine. They now wait for the refresh, as in 0.6.0.

**Fixed in 0.8.1.** It was the round that took the memory, and not the admission. So a nearly full cluster admits as any other does, and leaves the round until the refresh has ended. **Test:** `Stalls.ANearlyFullClusterAcknowledgesBesideARefreshAndMakesNoRound`.
