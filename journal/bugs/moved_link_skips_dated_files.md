# moved_link_skips_dated_files

**Found by:** a model testing the clients

**How it showed:** A followed `current.csv`, a link to `data/flows-DATE.csv`, was moved on twice between two looks. The files between were lost, with exit 0 and no note.

**Cause:** A follower sought only the files that are named as rotated from the target itself.

**Tried, and undone (262c29c):** When a link moved within a folder, the files whose names lay between its two targets were sent. That mended the finder's scene.
A model testing the fix then showed that one ordinary move sent a second sensor's files: `flows-DATE-2.csv` lies between two `flows-DATE.csv`. Rows counted twice with exit 0,
which is worse than the bug. Names alone cannot tell the two apart.

**Open in 0.5.0.** Follow the folder of dated files instead of the link.

**How it ended.** Refused. inotify counts the link's moves, even while the follower is paused. After two or more between two looks, each file whose name lies between the two targets is named in an error. One ordinary move says nothing.

**Tests:** `test_a_link_that_moves_twice_between_two_looks_names_the_file_between` and `test_a_link_that_moves_on_brings_no_other_sensors_file` in `tests/ingest/test_ingest_watching.py`.
