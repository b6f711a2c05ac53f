# old_build_overwrites_resumed_log

**Found by:** a model trying to break the fixes to resumes

**How it showed:** Release 0.4.0 was started once on a cluster that had been resumed and had compacted its log twice
since. It ran as an empty node and overwrote the control log, so all data was lost.

**Cause:** After a resume a snapshot ends with the cluster's former ids, and we had left the file's format at 2. 0.4.0
took the further bytes for rot.

**Fix:** Such a file has format 3, which 0.4.0 refuses by name before it writes.

**Test:** `Storage.OnlyAFileThatTheLastReleaseCannotReadHasANewerFormat`.
