# resume_at_all_nodes_fails

**Found by:** a model testing the operator's tools

**How it showed:** `tidecp resume`, run at every node at once, failed at each. `tidecp init` had to try again.

**Cause:** With equal logs each node stood under its own mandate. One that had voted for a rival stood again at once, in a higher term.

**Fix:** It rests for one election timeout after a vote that it gave while it had its mandate. The losers' commands try again, and find a quorum.

**Test:** `Consensus.ResumesAtAllNodesAtOnceResumeItOnce` in `src/consensus/consensus_test.cc`.

**Cost:** None for a single resume.

**Wrong guess:** Resting after any vote, for as long as the rival asks again. A candidate that could never win then held off the resume, which
`Reboots.TheOperatorResumesWithoutNodesThatLoseHalfTheirPackets` showed.
