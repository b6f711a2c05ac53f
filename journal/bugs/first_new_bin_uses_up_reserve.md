# first_new_bin_uses_up_reserve

**Found by:** a model testing the fixes to retention

**How it showed:** A full cluster spent its whole reserve on the first new bin. Later bins got no batch, so the window stuck.

**Cause:** A bin's part is counted in cells, and could be more than all the spare memory.

**Fix:** A bin's further batches may use only half of the reserve.

**Test:** `Reserve.ABusyBinLeavesSomeToThoseThatFollow`.
