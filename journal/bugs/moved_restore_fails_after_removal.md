# moved_restore_fails_after_removal

**Found by:** a model testing the operator's tools

**How it showed:** With node 0 removed, every restored node stopped with `belongs to node 1, and this is node 0`.

**Cause:** A node's place in `--peers` was taken for its id.

**Fix:** With `--moved` the folder's id counts, and a list of just the members is matched to their ids in order.

**Test:** `tests/backup/test_copies.py`, `test_a_backup_with_a_gap_in_its_ids_is_restored_on_other_machines`.
