# replace_after_move_is_turned_away

**Found by:** a model testing the operator's tools

**How it showed:** After a restore with `--moved`, a replacement was accepted and never called.

**Cause:** `--moved` pinned each peer's address for the life of the process.

**Fix:** The list corrects a stored address only until the log changes it. See [A copy is another
cluster](../copies.md).

**Test:** `tests/backup/test_copies.py`, `test_a_copy_never_calls_the_original_as_it_resumes_grows_and_is_repaired`.
