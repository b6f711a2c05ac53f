# small_batches_reship_all_rows

**Open.** Found by a model testing the fixes to the fit. 0.4.0 does not have it.

**How it shows:** In a tensor of 920,000 cells on three nodes, a batch of 20 flows in a new hour costs 14 MB of round traffic, for 8 kB before.

**Cause:** [The fix for early hosts](new_host_before_its_peers_keeps_row_of_zeros.md) shares all rows within the round, whenever a component grows in an open bin.

**Test:** `tests/known_issues/model/small_batches_reship_all_rows.py`.
