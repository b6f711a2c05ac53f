# changes_since_lost_version_says_nothing_changed

**Found by:** a model testing the operator's tools

**How it showed:** After a restore, `changes?since=V` said that nothing had changed since a version that the restore had
undone, although that had other components. Release 0.4.0 has it too.

**Cause:** It compared V with each component's birth and retirement, so any number that the resume had skipped passed for
the backup's last version.

**Fix:** From protocol 5 on the ledger remembers each jump, and a V inside one gets 410.

**Test:** `test_the_changes_since_a_version_that_a_restore_undid_are_refused` in `tests/backup/test_copies.py`.

**Cost:** Two numbers in the ledger for each resume. Jumps from before protocol 5 [need another rule](changes_since_false_after_restore_of_old_backup.md).

**Wrong guess:** That `kGone` would do. For `latest` it becomes 503, and the client would ask again for ever.
