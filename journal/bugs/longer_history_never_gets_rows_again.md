# longer_history_never_gets_rows_again

**Found by:** a model testing `ingest` on logs.

**How it showed:** After the history was lengthened, a rerun called a log's unstored rows "sent before", and exited with 0.

**Cause:** A cursor passes the rows that retention leaves out, and knew nothing of retention.

**Fix:** The list of cursors gives `history_start` and `complete_from`, and a cursor keeps them. A rerun fails and names the rows that lie in today's history, but before a start that it has had since the log's first batch. To send them again was considered and dropped: a history is lengthened by a restart, a batch that is retried across it is stored whole under the old figures, and its rows would then count twice.

**Cost:** Such a file fails at each run until the history's start has passed those rows. A cursor of 0.6.0 has no figures, so its rows before `complete_from` are named even if they were sent after the lengthening.

**Test:** `tests/ingest/test_ingest_retention.py`.
