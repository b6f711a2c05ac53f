# two_exports_mix_versions

**Found by:** a model testing the clients

**How it showed:** Two exports into one folder at once left files of both versions.

**Cause:** They shared the names of their partial files.

**Fix:** An export locks the folder, and a second is refused.

**Test:** `tests/api/test_clients.py`, `test_a_second_export_into_a_folder_is_refused`.
