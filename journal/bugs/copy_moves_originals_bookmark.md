# copy_moves_originals_bookmark

**Found by:** a model testing the connectors

**Showed:** After `forward` had run on a copy, the original's undelivered events were skipped.

**Cause:** Both shared the bookmark of the first id, and the copy's ids had jumped ahead.

**Fix:** Each id has a file. A cluster reads its nearest ancestor's, and writes its own. A file of 0.6.0 is that of the first id, so it is found. If a cluster's own bookmark is ahead of its events, all are sent again.

**Cost:** One small file for each resume.

**Test:** `test_a_copy_leaves_the_originals_bookmark_alone` in `tests/backup/test_lineage.py`
