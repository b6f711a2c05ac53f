# T2

**Found by:** a model reading the tests' history

**How it showed:** The control log's random test counted faults against both memberships of a change.

**Cause:** That hid [K15](third_voter_and_wiped_leader_stop_cluster.md).

**Fix:** The exception is gone.

**Test:** `src/consensus/random_faults_test.cc`.
