# trial_gets_senders_during_outage

**Found by:** a model reading the fixes of restores

**Showed:** While the live cluster was down, a follower sent its rows to a trial restore on a removed machine, and stayed there. No release had this.

**Cause:** One given URL and a silent original were taken for a disaster.

**Fix:** The restore must answer at more than half of the given URLs. A command also remembers each restore that it met while the original had a leader, and never moves there. See [the lineage](../lineage.md).

**Cost:** After a real restore at half or fewer of its URLs, a sender fails with 421 and must be started again, as in 0.6.0.

**Test:** `test_a_trial_gets_no_rows_while_the_original_is_down` in `tests/test_lineage.py`

**What cannot be told:** a trial at most of a sender's URLs, which it first meets while the original is silent, gives every answer that a real restore gives. A sender that was started anew would go there too.
