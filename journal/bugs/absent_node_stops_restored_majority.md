# absent_node_stops_restored_majority

**Found by:** a model testing the operator's tools

**How it showed:** A node that was away during a restore came back, won an election, and the restored nodes stopped.

**Cause:** A resume added a fixed leap to the backup's term. The undone history had been resumed too, so its terms were
higher.

**Fix:** Every resume gives the cluster a new id, and a node takes no request under an earlier or unrelated one. See [A
copy is another cluster](../copies.md).

**Test:** `tests/backup/test_copies.py`, `test_an_absent_node_with_an_undone_history_is_turned_away_by_the_restored_nodes`.

**Cost:** An absent node whose history has a resume of its own is turned away, and logs that, but does not stop.
