# linked_log_loses_copytruncate_rows

**Found by:** a model testing the clients and connectors

**How it showed:** A log that was followed through a symbolic link lost rows at each copy and truncate, with exit 1. 0.4.0 did so with exit 0.

**Cause:** The copy was sought beside the link.

**Fix:** It is also sought beside the link's target, under either name. To resolve every link when it is listed would have parted the files of a link that moves on to another folder.

**Test:** `test_the_copy_of_a_linked_log_lies_beside_its_target` in `tests/test_ingest_watching.py`.
