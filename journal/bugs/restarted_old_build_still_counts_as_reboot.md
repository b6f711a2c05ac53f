# restarted_old_build_still_counts_as_reboot

**Found by:** a model trying to break the fixes to resumes

**How it showed:** The new build answered 503 until `resume`, in 6 of 8 runs.

**Cause:** 0.4.0 may write the log before it meets the record that stops it, and the new build's witness is then out of
date.

**Open:** It is the rest of [refused_old_build_counts_as_reboot](refused_old_build_counts_as_reboot.md). Writing the
control file in its newer format from protocol 5 on would stop 0.4.0 before it writes. That was not tried.

**Test:** Its script in `tests/known_issues/`.
