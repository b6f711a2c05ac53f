# restore_reuses_component_ids

**Found by:** a model testing the operator's tools

**How it showed:** Component 4 and finding 1 named one scan before a restore, and another after it.

**Cause:** Only the counter of versions jumped.

**Fix:** New components and findings take their ids from the number that versions jumped to. See
[restores.md](../restores.md).

**Test:** `test_every_number_rises_whichever_backup_is_restored` in `tests/backup/test_backup.py`.

**Cost:** Ids have 16 digits after a resume.
