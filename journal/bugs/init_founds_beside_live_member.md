# init_founds_beside_live_member

**Found by:** a model testing the operator's tools

**How it showed:** `tidecp init` founded a second cluster on emptied founders, while a member of the first ran.

**Cause:** A node forgot a newer member 8 s after its last call, and a long canvass did not call again those who had
answered.

**Fix:** The node stores the caller in its folder until it has caught up, and `init` then gets 409. A long canvass asks
everybody again once a timeout.

**Test:** `tests/failures/test_second_history.py`, `test_init_fails_for_good_once_a_member_has_called_an_emptied_founder`.

**Cost:** To found a new cluster there, the old members must be stopped and the folders emptied again.

**A wrong step:** at first the others made way again at each repeated canvass, which favoured the candidate with the
worst links. The test of a power loss with lossy nodes then failed on 15 of 40 seeds. Now they make way once for each
canvass, and it failed on 3 of 40. With no repeats it had failed on 5 of 30.

That test's own seed then failed after other changes had shifted its timing. Its traces showed candidates that had nearly
every answer yielding to rivals, and new leaders giving up at their first stall. Both now hold on while every voter is
needed. That took it from 4 of 30 seeds to 1 of 64, each with 30 power losses. The rest is K18.
