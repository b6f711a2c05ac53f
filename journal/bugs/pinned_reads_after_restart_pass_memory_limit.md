# pinned_reads_after_restart_pass_memory_limit

**Found by:** a model that recorded and checked histories

**How it showed:** After one restart, reads of single rows of 160 pinned versions took that node to 881 MB of a limit of
700.

**Cause:** Each share that was read back from the fragment store stayed in memory under no budget until it was archived,
which began 12 s after the start.

**Fix:** It goes straight into the archive's bounded cache, with no file, and is read back again if it has been given
up.

**Test:** `Vault.RowsThatWereReadBackStayOnlyWhileTheyFit`.

**Cost:** A node that has restarted reads the fragment store more often.
