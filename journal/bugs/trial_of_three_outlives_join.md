# trial_of_three_outlives_join

**Found by:** a model that followed up a lead from the testing of `--join`

**How it showed:** Three nodes of a trial cluster were restarted with `--join` for another cluster, whose contact was down. They served their own history for good.

**Cause:** They elected a leader among themselves, and a node that had caught up took that for proof that its contacts were its own.

**Fix:** That counts only in a folder that was neither a founder's nor confirmed for other contacts. Any other goes on asking, and stops once a contact names another cluster.

**Test:** `tests/failures/test_second_history.py`, `test_join_stops_a_trial_of_three_although_the_contact_answers_late`.

**Cost:** None. They still serve until a contact answers, as a whole cluster that restarts must. A folder that 0.4.0 founded does not say so, and is trusted as before.
