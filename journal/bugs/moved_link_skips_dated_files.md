# moved_link_skips_dated_files

**Found by:** a model testing the clients

**How it showed:** A followed `current.csv`, a link to `data/flows-DATE.csv`, was moved on twice between two looks. The files between were lost, with exit 0 and no note.

**Cause:** A follower sought only the files that are named as rotated from the target itself.

**Fix:** When a link moves within a folder to a later file of the same log, the files whose names lie between its two targets are sent, unless they are from before the follower. Not every new file of that log is sent, since `fw-10.0.0.1-DATE.csv` and `fw-10.0.0.2-DATE.csv` are both named as rotated from `fw.csv`.

**Still open** for a file whose name lacks an end that both targets share, as `flows-20260101-2.csv` between `flows-20260101-1.csv` and `flows-20260102-1.csv`. A second sensor's file has the same name and times, and false rows are worse. The follower names the file and does not send it. Nor does it seek files, or name them, if the link moves to another folder.

**Test:** `test_a_link_that_moves_on_between_two_looks_skips_no_file` and `test_a_link_that_moves_on_brings_no_other_file` in `tests/test_ingest_watching.py`. `test_a_skipped_file_that_ends_unlike_both_targets_is_sent` and `test_a_link_that_moves_on_to_another_folder_skips_no_file` are expected to fail.
