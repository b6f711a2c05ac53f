# up_resumes_outgrown_founder

**Found by:** a model testing the fixes to agreement

**Open.** `tidecp up --nodes 1` resumes a founder whose disk is a snapshot of before its cluster grew, if the others start later. Two clusters then take batches.

**Cause:** A lone voter waits for the operator's word after a reboot, and `up` gives that word itself.

Without that, `up` with one node would need an operator after every reboot.

A mark in DIR that the cluster has grown was considered, and not built: a snapshot of the disk would undo the mark too.
