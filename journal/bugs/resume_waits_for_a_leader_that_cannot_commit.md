# resume_waits_for_a_leader_that_cannot_commit

**Found by:** the simulation test `Reboots.TheOperatorResumesWithoutNodesThatLoseHalfTheirPackets`, once another change
had shifted its timing

**How it showed:** After a power loss, a resume failed three times with "did not all go on", though a majority was
present.

**Cause:** A leader was elected by every voter just before some were stopped. It could not commit without them, and
since [K18](K18.md) such a leader waits long. Its followers backed no other candidate, and the resume stood on a
follower.

**Fix:** The order goes to that leader, which stands again under the mandate.

**Test:** That test, unchanged, and `Reboots.AFollowerResumesPastALeaderThatAwaitsAStoppedNode`.
