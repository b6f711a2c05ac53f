# copy_from_before_upgrade_takes_rows

Open. Found by a model testing the fixes. A `--moved` trial of folders that were copied under 0.6.0 takes the upgraded cluster's senders, which exit 0.

- **Cause.** No branch is noted below protocol 7, and the copy reaches that only after its move.
- **Fix.** None has been tried.
- **Test.** `tests/known_issues/copies/copy_from_before_upgrade_takes_rows.py`, which is expected to fail.
