# unpinned_version_is_lost_with_both_holders

**Found by:** a model that recorded and checked histories

**How it showed:** An unpinned version got 410, or 503 under the name `latest`, when both holders of some of its rows failed, though they were a minority. Only a pinned version was in the fragment store. 0.4.0 has it too.

**Fix:** The rows are [coded over the other workers](../failover.md#rows), and a reader rebuilds a share whose holders are both away. It also picks another merger if that node and its backup are away, which failed reads even of rows that were there.

**Tests:** `test_failover.py::test_rows_outlive_both_of_their_holders`. The simulation now excuses a lost version only if more than a minority of its workers stopped.
