# join_keeps_serving_own_cluster

**Found by:** a model testing the operator's tools

**How it showed:** A node was given `--join` in the folder of a trial cluster, and went on acknowledging batches alone.

**Cause:** A folder with an id never called its contacts.

**Fix:** It compares its cluster's id with theirs, once for each list of contacts, and stops if they differ. A lone
founder serves nothing until a contact has answered.

**Test:** `tests/failures/test_second_history.py`, `test_join_stops_in_the_folder_of_another_cluster`.

**Cost:** Contacts of release 0.4.0 do not tell an id, so a lone founder cannot start with them in `--join`.
