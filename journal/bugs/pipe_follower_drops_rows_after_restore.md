# pipe_follower_drops_rows_after_restore

**Found by:** a model testing the clients and connectors.

**How it showed:** After a restore, the follower of a pipe dropped rows that were written later, unless a header came first: of CSV all, and of JSON those in hand. It exited 0.
Where it did go on, it printed an error and still exited 0.

**Cause:** A restore that cut the chain being sent made `Upload` read the log again, which a pipe cannot do. The reader was dropped with its rows and its header, and the next visit cleared the failure.

**Fix:** A pipe goes on with its next seq, whether the restore shows after a pause or between two attempts at a batch. The loss is a fault of the log, which lasts, so the run exits with 1.
The gap in the seqs makes a later run of the same log stop there, and not count the later rows twice.

**Cost:** A pipe is checked by the seqs of its last 16 chains. A loss that these do not show goes unreported.

**Test:** `test_a_follower_of_a_pipe_stores_later_rows_and_fails` in `tests/test_ingest_restores.py`.
