# other_commands_start_at_trial

**Found by:** a model testing restores

**Showed:** With the URLs of a trial and of its original, both under other names than the nodes' own, `query` and `status` answered from the trial.

**Cause:** Only commands that read the cluster's settings first looked for an original, or kept to one cluster.

**Fix:** With several URLs, so do `query`, `status`, `findings`, `components`, `triage`, `known-good`, `audit` and `decompose`.

**Cost:** One more request at the start.

**What that left open:** `events`, `members`, `tokens` and `verify` do not look, like the Python client.

**Test:** `test_commands_prefer_the_original_under_other_names` in `tests/backup/test_trials.py`

**Closed in 0.8.0:** a restore [is born a trial](../trials.md), and the rules above are gone. `test_commands_prefer_the_original_under_other_names` in `tests/backup/test_trials.py` shows it.
