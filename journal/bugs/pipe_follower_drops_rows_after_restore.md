# pipe_follower_drops_rows_after_restore

**Found by:** a model testing the clients and connectors.

**How it showed:** After a restore, the follower of a pipe dropped rows that were written later, unless a header came first: of CSV all, and of JSON those in hand. It exited 0.
Where it did go on, it printed an error and still exited 0.

**Cause:** A restore that cut the chain being sent made `Upload` read the log again, which a pipe cannot do. The reader was dropped with its rows and its header, and the next visit cleared the failure.

**Fix:** The loss is no longer silent. A pipe whose chain was cut stops with an error and exit 1, and the follower of a named pipe ends if its writer is still there.
A run with the whole log then sends all that is missing. If only earlier parts were lost, each with its header, the pipe goes on and exits with 1 in the end.

**Open in 0.5.0:** The rows in hand at that stop are not stored. Where nobody kept the log, they are lost, as is all that the writer has until `ingest` is started again.

**What failed:** Going on with the next seq (c478e86) stored the later rows, but left a gap that [no rerun could fill](restore_under_pipe_blocks_rerun_for_good.md), and behind which [a join counted twice](resend_after_restore_doubles_pipes_rows.md).
It was undone: a stop is seen at once, and takes nothing from a site that keeps its logs. A new chain for the later rows was not built, since a rerun that came first would have sent the same rows in the old one.

**Cost:** A pipe is checked by the seqs of its last 16 chains. A loss that these do not show goes unreported.

**How it ended.** Right within a pipe's first 256 MiB, and refused beyond. The spool gives the lost rows again ([the cursor](../cursor.md)). A longer pipe stops with exit 1, and a run with the whole log sends what is missing.

**Tests:** `tests/ingest/test_ingest_restores.py`.
