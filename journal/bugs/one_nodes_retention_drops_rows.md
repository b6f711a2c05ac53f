# one_nodes_retention_drops_rows

**Found by:** a model testing the operator's tools

**How it showed:** One node of three had the flag, and dropped rows dated three days ahead although retention was off.

**Cause:** `Node::put` used its own flag, which was meant for the moments before a new cluster agrees, for ever.

**Fix:** `intake::Window` leaves rows out only under the ledger's retention. In a cluster with no version yet, a batch
with such rows waits up to 3 s for the agreement.

**Test:** `test_one_nodes_flag_drops_no_row_of_the_future` in `tests/storage/test_retention.py`.

**Cost:** That wait.
