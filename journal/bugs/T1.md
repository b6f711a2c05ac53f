# T1

**Found by:** a model reading the tests' history

**How it showed:** The simulation did not revert a node that was being removed.

**Cause:** The exception hid [K2](removed_founder_snapshot_starts_second_history.md).

**Fix:** It is gone. The simulated operator now resumes a lone voter that has rebooted, but only while no disk has gone
back.

**Test:** `build/simulate`. Seeds 3035576 and 11003146 pass, but other changes have shifted their histories, so the
scripted tests of K1 and K2 are the evidence.
