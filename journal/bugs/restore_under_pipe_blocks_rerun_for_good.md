# restore_under_pipe_blocks_rerun_for_good

**Found by:** a model testing the clients. The busy pipe and the rerun that is ahead were found while fixing it.

**How it showed:** After a restore during `cat log | tidecp ingest`, every rerun was refused, so the lost rows stayed lost. A pipe that never paused left the same hole, and exited 0.
A rerun that came before a quiet pipe's next row ended the follower at that row. If it had sent rows that the pipe had yet to send, and ended at the pipe's next seq, they counted twice.

**Cause:** Since c478e86 a pipe went on behind a gap in its seqs, where a rerun must stop. It looked for a restore only after a pause or a failed request, and judged by seqs, which a rerun takes for other batches.

**Fix:** A pipe does not go on behind a gap ([why](pipe_follower_drops_rows_after_restore.md)). When the cluster's ids change or its seqs are missing, it reads the receipts of its chain.
If a batch ends after just as many entries as the pipe has sent, it goes on there, so a resume or a rerun of the same rows does not end it. Otherwise it stops with exit 1.
It also looks before any batch that comes over half a second after the last look.

**Cost:** Up to 18 small requests for each look, so up to twice a second for a busy pipe.

**Limit:** The look and the batch are two requests. A whole restore between them, as under a suspended `ingest`, can still leave a gap. A rerun then stops there, and counts nothing twice.

**Tests:** In `tests/ingest/test_ingest_restores.py`: `test_a_rerun_completes_a_pipe_that_a_restore_stopped`, `test_a_rerun_completes_a_pipe_that_never_paused`,
`test_a_pipe_goes_on_if_a_rerun_has_sent_its_lost_rows` and `test_a_pipe_doubles_no_rows_that_a_rerun_has_sent_ahead_of_it`.
