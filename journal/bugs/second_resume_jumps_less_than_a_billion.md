# second_resume_jumps_less_than_a_billion

**Found by:** a model testing the fixes to storage

**How it showed:** A resume within 1,000 s of another jumped by less than the billion that 0.4.0 promised. The checkers' thresholds had been lowered to match.

**Cause:** The numbers followed the clock at a million a second, so that they rise whichever backup is restored.

**Fix:** They follow it much faster while a cluster is young, and a resume that comes before the clock has earned a billion gets 503 with the seconds to wait.
See [restores.md](../restores.md#numbers). Both checkers have their thresholds back.

**Tests:** `Skip.EachResumeJumpsABillionAndAscendsWhicheverBackupItTakes`, and `test_each_of_several_resumes_jumps_a_billion_and_an_older_backup_still_passes_them` in `tests/backup/test_backup.py`.

**Cost:** That wait, which is at most a minute in a cluster's first year.

**Wrong guess:** That the two promises cannot both hold. The argument left out that a resume can wait.
