# node_deletes_operators_files

**Found by:** two models, testing the core and the operator's tools

**How it showed:** Files such as `log-2026-01.csv`, `pinned-notes.txt` and `sealed-evidence.tar` vanished from `--dir`.

**Cause:** Three places took every name with their prefix for their own.

**Fix:** Each matches the whole name.

**Test:** `Shelf.AnUnreadFileGoesOnlyWhenItIsGivenUpAndAForeignOneNever`, and `test_a_node_leaves_other_files_alone` in
`tests/operations/test_folder.py`.
