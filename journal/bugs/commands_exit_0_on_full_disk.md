# commands_exit_0_on_full_disk

**Found by:** a model testing the answers of findings, lookups and the console.

**How it showed:** `findings`, `status` and `known-good` exited with 0 when their output was lost.

**Cause:** Nothing checked the last flush of standard output.

**Fix:** `main` does, for every command but `ingest`, whose status says whether the rows were sent.

**Test:** `test_a_list_that_cannot_be_written_is_an_error`.
