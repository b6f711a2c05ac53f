# Crossing scans that came slowly were left to luck

**Found by** the model that mended [the waits for inventories](inventories_hold_up_a_steady_stream.md), in trying to break that fix.

**How it showed.** Beside 400 small services, 14 crossing attacks came shuffled in 40 batches. In some runs the last versions had 0.969 of the fit that other runs reached. The build before that fix fell to 0.976 in one run of three.

**Cause.** A refresh after less than one allowance of change took an inventory only by chance. Seven in a row could go without.

**Fix.** The changes add up from one refresh to the next, and each allowance earns an inventory.

**Test.** `Effort.AnInventoryThatIsOwedIsNotLeftToLuck` covers one that is owed after a barren one. The adding up was checked only on real nodes.
