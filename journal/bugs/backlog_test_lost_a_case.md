# backlog_test_lost_a_case

Found by a model testing admission, from reading. `Backlog.OfASenderWithOneBatchInFlightWaitsOnlyForANewClustersFirstRefresh` no longer checked that a version which begins with a small batch waits for the sender's backlog.

- **Cause.** Since [ack_waits_for_refresh](ack_waits_for_refresh.md), its batch of 30 entries joined version 1.
- **Fix.** A batch of 3 entries now joins version 1. That of 30 follows the publication, and must share version 2 with the rest.
- **What failed.** If the batch that joins version 1 also has 30 entries, the next gets version 2 to itself, and the rest share version 3. The reason was not traced.
