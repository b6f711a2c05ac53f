# third_voter_and_wiped_leader_stop_cluster

**Found by:** the control log's random test (K15), and then a model checking histories of faults

**How it showed:** The leader lost its disk just after a third node began to vote, and the cluster waited for `resume`
with every node present.

**Cause:** The others did not know that the change was committed. So they needed a quorum of the old two as well, which
bears no damaged disk.

**Fix:** During a change, every voter is a quorum with as many damaged disks as the larger membership bears. That is at
most half of the smaller one, so each of its majorities still has a disk that is not damaged. The model in `spec/` has
the same rule.

**Test:** `src/consensus/rollback_test.cc`, `ALeaderMayLoseItsDiskAsOnlyItKnowsThatAThirdNodeVotes`.

**Cost:** None. If that leader stays away, the other two still wait for it, since a quorum of both memberships is
needed.
