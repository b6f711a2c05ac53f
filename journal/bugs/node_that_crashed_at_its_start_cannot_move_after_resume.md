# node_that_crashed_at_its_start_cannot_move_after_resume

**Found by:** a model trying to break the fixes to resumes

**How it showed:** It was turned away, in 5 of 5 runs with a sync of 5 ms or more.

**Cause:** The fix of [replaced_machine_retakes_seat_after_resume](replaced_machine_retakes_seat_after_resume.md) wanted
equal last boots, and the node knows its own only up to its stored commit index.

**Fix:** Before a node proposes its boot, it marks it with an empty file (`node/boots.cc`). Its greeting names the marked
boots, and one of them may be the cluster's last. A replaced machine has no mark of its replacement's.

**Test:** `test_a_node_whose_log_lacks_its_last_boot_returns_at_a_new_address` in `tests/backup/test_copies.py`.

**Cost:** One more sync of the folder at each start.

**Rejected:** Reading the log beyond its commit index. The others can commit a boot that this disk never got.
