# restore_shows_old_latest

**Found by:** a model testing the operator's tools

**How it showed:** After `resume`, `latest` was the backup's old version for as long as the recovery took.

**Cause:** `Reads::view` ignored the jump.

**Fix:** A confirmed `latest` waits up to 2 s for the first version after the jump, and then gets 503.

**Test:** `Resumes.LatestAndResendsNameNoVersionFromBeforeTheJump`, and `tests/backup/test_backup.py`.

**Cost:** No confirmed `latest` during the recovery after a resume. Old versions can still be read by number.
