# moved_link_skips_dated_files

**Found by:** a model testing the clients

**How it showed:** A followed `current.csv`, a link to `data/flows-DATE.csv`, was moved on twice between two looks. The files between were lost, with exit 0 and no note.

**Cause:** A follower sought only the files that are named as rotated from the target itself.

**Tried, and undone (262c29c):** When a link moved within a folder, the files whose names lay between its two targets were sent. That mended the finder's scene.
A model testing the fix then showed that one ordinary move sent a second sensor's files: `flows-DATE-2.csv` lies between two `flows-DATE.csv`. Rows counted twice with exit 0,
which is worse than the bug. Names alone cannot tell the two apart.

**Still open.** Follow the folder of dated files instead of the link.

**Test:** `test_a_link_that_moves_on_between_two_looks_skips_no_file` in `tests/test_ingest_watching.py` is expected to fail.
`test_a_link_that_moves_on_brings_no_other_sensors_file` guards against the failed fix.
