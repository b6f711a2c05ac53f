# restarted_old_build_still_counts_as_reboot

**Found by:** a model trying to break the fixes to resumes

**How it showed:** The new build answered 503 until `resume`, in 6 of 8 runs.

**Cause:** 0.4.0 may write the log before it meets the record that stops it, and the new build's witness is then out of
date.

**Fix:** At protocol 5 a node rewrites its control file in format 3, which 0.4.0 refuses before it writes.

**Tests:** `test_the_control_files_shut_the_last_release_out_once_it_cannot_return` in `tests/upgrade/test_previous_protocol.py`,
and `Witnesses.NorIsAStartThatRefusedTheFormatAndLeftAnEmptyWitness`.

**Cost:** One more write of the snapshot, once.

**Wrong guess:** That the format was enough. 0.4.0 then leaves an empty witness, which passed for a reboot. This release
now believes its own beside an empty one.
