# rotation_into_subfolder_loses_header

**Found by:** a model testing the clients and connectors

**How it showed:** A CSV whose header is written once was rotated into a subfolder of the followed folder. No row of the new log was sent, and the follower exited with 0. 0.4.0 has it.

**Cause:** A file was given to a log by its present path, which includes the folder.

**Fix:** A file that a follower sees move into a subfolder, or to a rotated name in any other folder, stays with its log.

**Open in 0.5.0:** A later run, or a follower that was restarted, did not see the move (`test_a_later_run_finds_the_header_in_a_subfolder`, expected to fail). It refuses the file for lack of a header, and needs `--fields`: to take the header of a like-named file in another folder would be a guess.

**How it ended.** Refused, as before. The error asks for `--fields`, and no row is lost. A file in another folder may be another sensor's, with other columns.

**Tests:** `test_a_later_run_asks_for_the_header_that_went_into_a_subfolder` in `tests/ingest/test_ingest_watching.py`.
