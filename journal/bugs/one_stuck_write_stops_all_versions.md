# one_stuck_write_stops_all_versions

Found by a model testing disks. One write to a draft of the history hung on one of three nodes. No version came for as long as it did, and all nodes stayed `up`.

- **Cause.** The leader heard only of hanging reads, and of the writes of stripes. A node's report also waited for the disk itself.
- **Fix.** Every call to the disk is timed, and the report takes the disk's figures from another task. The node is left out after 10 s.
- **Test.** `RealEnvTest.ACallThatHangsIsTimedThoughItIsNoRead`. `HalfBroken` has what the leader then does.
