# small_batches_reship_all_rows

**Found by:** a model testing the fixes to the fit. No release has it.

**How it showed:** In a tensor of 920,000 cells on three nodes, a batch of 20 flows in a new hour cost 14 MB of round traffic, for 8 kB before.

**Cause:** [The fix for early hosts](new_host_before_its_peers_keeps_row_of_zeros.md) solved all hosts from all cells, within the round, whenever a component grew in an open bin.

**Fix:** A round notes the hosts that it brings new to a component, from the rows that it has anyway. When that component grows in their bins, only they are solved again,
from their own cells. The same batch costs 8 kB again.

**Test:** `src/cp/rows_and_ids_test.cc`, `CostsOnlyWhatTheEarlyHostsNeed`.

**Cost:** Established hosts are no longer mended, so their rows lag as they did in 0.4.0 ([K8](K8.md)). Each member keeps only the last 32,768 notes, in memory. A host whose note is lost waits for a full refresh, unless [a restart lost it](restart_forgets_early_hosts.md).
