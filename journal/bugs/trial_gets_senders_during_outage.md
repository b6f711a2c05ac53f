# trial_gets_senders_during_outage

**Found by:** a model reading the fixes of restores

**Showed:** While the live cluster was down, a follower sent its rows to a trial restore on a removed machine, and stayed there. No release had this.

**Cause:** One given URL and a silent original were taken for a disaster.

**Fix:** The restore must answer at more than half of the given URLs. A command also remembers each restore that it met while the original had a leader, and never moves there. See [the lineage](../lineage.md).

**Cost:** After a real restore at half or fewer of its URLs, a sender fails with 421 and must be started again, as in 0.6.0.

**Test:** `test_a_trial_gets_no_rows_while_the_original_is_down` in `tests/backup/test_lineage.py`

**A second fix.** We had written that a trial at most of a sender's URLs gives every answer that a real restore gives. That overlooked its members. A restore now also needs [most of the original's machines](../lineage.md#whose-place-is-it), and a client that starts is refused if it names one of the original's other URLs. That also stops a nightly `backup` from exiting 0 at the trial.

**Its cost:** After a real restore on some, but not most, of the old machines, senders must be restarted, without the lost URLs.

**Its tests:** `test_a_trial_at_a_senders_only_url_gets_no_rows_in_an_outage` and `test_no_client_starts_at_a_trial_if_it_names_the_original_too` in `tests/backup/test_trials.py`

**What that left open:** a trial at most of a client's URLs, if the original answers at none that it knows, and the client is new or has been idle since the trial's machines were most of the cluster. Take the run in which the cluster was lost just after that client's last answer, and was restored there. The backup, the trial and the client have the same state in both, and the client must go on in that one.

**Closed in 0.8.0:** a restore [is born a trial](../trials.md), and the rules above are gone. `test_a_trial_on_all_known_machines_gets_no_rows` in `tests/backup/test_trials.py` shows it.
