# up_resumes_half_copied_dir

**Found by:** a model testing the operator's tools

**How it showed:** `tidecp up` resumed a copy in which two of three folders were missing, acknowledged batches, and
never published.

**Cause:** It asked only that every voter be damaged, which an empty folder is too.

**Fix:** Without an operator's word, the empty folders and the members that were left behind must be a minority.

**Test:** `tests/backup/test_copies.py`, `test_a_copy_is_not_resumed_unasked_while_most_of_its_folders_are_missing`.
