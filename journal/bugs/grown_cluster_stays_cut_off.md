# grown_cluster_stays_cut_off

Found by the simulation, in seed 205 at f4edde9f. A leader of a healed cluster refused reads and batches for good, as if it could not reach a majority.

- **Cause.** It had been cut off, and the cluster then grew large enough to be sparse. A sparse cluster does not judge that, and so never took the verdict back.
- **Fix.** A sparse cluster clears it.
- **Test.** That seed fails at that commit, and passes with only this change. Later commits moved its timing, and it has no scenario of its own. One in which a follower was cut off during the growth passed without the fix too.
