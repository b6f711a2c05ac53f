# linked_log_loses_copytruncate_rows

**Found by:** a model testing the clients and connectors

**How it showed:** A log that was followed through a symbolic link lost rows at each copy and truncate, with exit 1. 0.4.0 did so with exit 0.

**Cause:** The copy was sought beside the link.

**Fix:** It is also sought beside the link's target, under either name. A model that tested this found that a copy of a log which had no rows at the last look was still lost. So a follower now takes the files that are named as rotated from the target for the link's own. To resolve every link when it is listed would have parted the files of a link that moves on to another folder.

**Test:** `test_the_copy_of_a_linked_log_lies_beside_its_target` and `test_a_linked_log_with_no_rows_is_copied` in `tests/ingest/test_ingest_watching.py`.
