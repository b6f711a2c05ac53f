# reused_inode_passes_for_truncation

**Found by:** a model testing the clients and connectors.

**How it showed:** After a plain logrotate of two logs with `compress`, a follower said that one was truncated, and exited with 1. No row was missing.

**Cause:** A packed file that is done is not kept open. It was deleted, and a new log got its inode, by which files are known.

**Fix:** Other content under another name, in the inode of such a file, is a new file.

**Test:** `test_a_new_log_gets_the_inode_of_a_deleted_archive` in `tests/ingest/test_ingest_following.py`.
