# longer_window_passes_memory_limit

**Found by:** two models, testing the core and the files

**How it showed:** A longer window took back so many hosts that the nodes passed their limit and refused every batch.

**Cause:** The ledger priced a cell at 24 bytes with its labels, although a host takes 1.2 kB. A pack records no count of labels.

**Fix:** The workers price what they read, by the same prices as a share, and stop at half of a node's room. After each try that is too large they try half as many bins.

**Cost:** A widening that does not fit reads some bins several times while versions wait.

**Test:** `test_a_longer_window_takes_back_only_the_hosts_that_fit` in `tests/storage/test_history_room.py`.
