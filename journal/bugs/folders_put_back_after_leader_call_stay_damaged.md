# folders_put_back_after_leader_call_stay_damaged

**Found by:** a model testing the fixes to storage

**How it showed:** Two followers started on empty folders while their leader ran on. Their true folders then counted as damaged.

**Cause:** An empty folder took over the witness once it stored a term or an entry, and the leader sent both before it stepped down.

**Fix:** A damaged folder leaves the witness alone until it is welcomed. [restores.md](../restores.md#whose-folder-it-is) says why that is safe.

**Test:** `Storage.TheTrueFolderCountsAgainUnlessAnotherWasWelcomed`. It replaces a test that asked for the old rule.
