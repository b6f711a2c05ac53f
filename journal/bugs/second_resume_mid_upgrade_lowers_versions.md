# second_resume_mid_upgrade_lowers_versions

**Found by:** a model testing the fixes to storage

**How it showed:** A backup of 0.4.0 was resumed twice with a member away. That put the versions 2.3 days ahead of the clock, and the next restore lowered `latest`.

**Cause:** The absent member held the cluster at protocol 4, where a resume always adds its gap. The gap had grown to 2e11, for the sake of clocks that are behind.

**Fix:** A resume among upgraded nodes commits `Renumber`, which follows the clock at any protocol. See [restores.md](../restores.md#numbers).

**Test:** `Skip.AnAbsentMemberOfAnOlderReleaseHoldsNoNumberBack`, `Skip.BesideAnOlderReleaseTheNumbersStayNearTheClock`, and
`test_a_backup_of_a_release_follows_the_clock_with_a_node_away` in `tests/backup/test_backup.py`.

**Still open:** A resume in which a running node of 0.4.0 takes part follows that release's rule.
