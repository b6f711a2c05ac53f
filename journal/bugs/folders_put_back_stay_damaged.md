# folders_put_back_stay_damaged

**Found by:** a model testing the operator's tools

**How it showed:** Nodes started once on unmounted disks, and their true folders then counted as damaged.

**Cause:** The empty folder's start overwrote the witness.

**Fix:** A damaged folder leaves the witness alone until it is welcomed. See
[restores.md](../restores.md).

**Test:** `Storage.TheTrueFolderCountsAgainUnlessAnotherWasWelcomed`, `test_folders_that_are_put_back_count_again` in
`tests/backup/test_backup.py`.
