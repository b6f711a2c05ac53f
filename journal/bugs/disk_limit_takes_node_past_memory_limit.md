# disk_limit_takes_node_past_memory_limit

Found by a model testing the fixes of the history. With a small --disk-limit-mb, `verify` takes a node well past its --memory-limit-mb. 0.6.0 passed the disk limit instead.

- Promise: OP3 (a node keeps within its memory limit).
- Trigger: a node with 600,000 hosts and a disk limit of 150 MB is restarted with 300 MB of memory, and asked to verify. The control has a disk limit of 1,000 MB.
- Cause: 8e9b8007. src/base/spill.cc, allocate keeps a block in memory if the quota has no room, and the verify is not refused for that.
- **Fix.** A verification gets 429, with the cause, if some worker can neither hold nor spill four dense rows for each of its labels. That figure is an estimate from this one case.
- **Left.** A refresh cannot be refused. A node that is restarted with too little memory for its share, and too little disk for the excess, must still pass one limit.
- **Test.** `test_a_verification_that_can_neither_fit_nor_spill_is_refused`.
