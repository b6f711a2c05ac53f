# copied_folder_counts_twice

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** Rotated logs that were copied without their times counted twice at a rerun.

**Cause:** In the wrong order, the oldest log seemed to follow a torn line.

**Fix:** That of [log_after_torn_one_loses_first_row](log_after_torn_one_loses_first_row.md).

**Test:** The same.

**What is left:** Files are still ordered by their times, so such a copy may join the wrong halves.
