# old_backup_with_absent_node_reuses_ids

**Found by:** a model testing the fixes to storage

**How it showed:** A backup of 0.4.0 was restored with one node of three away, and a new finding got the id of another.

**Cause:** The ids of findings jumped only at protocol 5, and the absent member held the cluster at 4.

**Fix and test:** Those of [second_resume_mid_upgrade_lowers_versions](second_resume_mid_upgrade_lowers_versions.md).
