# export_leaves_mixed_versions

**Found by:** a model testing the clients

**How it showed:** `--format npy` left an earlier export's CSV files beside the new `version.json`.

**Cause:** An export renamed its own files, and removed no others.

**Fix:** It removes all files of an earlier export. In a folder with no `version.json` it removes nothing, since a
`src.csv` there is the user's own.

**Test:** `tests/api/test_clients.py`, `test_an_export_replaces_all_of_an_earlier_one_and_nothing_else`.
