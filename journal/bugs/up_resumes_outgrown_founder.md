# up_resumes_outgrown_founder

**Found by:** a model testing the fixes to agreement

**How it showed:** `tidecp up --nodes 1` resumed a founder whose folder was a snapshot of before its cluster grew, if the others started later. Two clusters then took batches.

**Cause:** A lone voter waits for the operator's word after a reboot, and `up` gave that word itself.

**Fix:** A node of `up` keeps a mark beside its folder, `node-N.company`. The mark is durable before the log names another voter, and goes once the node is
caught up and alone again. While it is there, `up` does not resume a lone voter, and says why.

**Test:** `tests/failures/test_second_history.py`, `test_up_does_not_resume_a_lone_folder_from_before_its_cluster_grew`.

**Cost:** A backup of the lone time that is copied over DIR, without emptying it first, waits for `tidecp resume`.

**What the mark does not cover:** All of DIR put back to its lone time. That is byte for byte a backup of DIR, which `up` promises to resume as another cluster,
also beside its original. Only a wait for the operator after every restore and reboot would tell the two apart.
