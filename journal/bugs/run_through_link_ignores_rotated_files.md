# run_through_link_ignores_rotated_files

**Found by:** a model testing the clients and connectors

**How it showed:** A run of a link without `--follow` stored the second half of a split line as a flow, with exit 0. In a folder with `current.csv`, a link to `flows.csv`, a live log with no header was refused.

**Cause:** Only a follower looked for rotated files beside a link's target. A folder's file is listed under the first of its names, which may be the link's.

**Fix:** Every run looks there. In a run without `--follow`, a link to a rotated file belongs to that file's log, unless the link is itself named as rotated from a file beside it.

**Test:** `test_a_run_through_a_link_sees_the_rotated_files` and `test_a_link_in_a_folder_does_not_part_a_log` in `tests/ingest/test_ingest_watching.py`.
