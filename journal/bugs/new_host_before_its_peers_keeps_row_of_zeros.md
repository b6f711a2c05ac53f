# new_host_before_its_peers_keeps_row_of_zeros

**Found by:** a model testing the fixes to the fit. 0.4.0 has it too.

**How it showed:** A new host whose flows came just before its peers' in an hour kept a row of zeros while a trickle went on.

**Cause:** It is solved while its component is still zero in that hour, and later rounds do not name it. Only a full refresh
mends that, and a trickle started none.

**Fix:** Below a million cells, a round that makes a component grow in an open bin solves its new hosts again from their cells (`cp::mend`).
So the host has its row in the first version that covers its peers. Before that its least-squares row is zero, or nearly. In a larger
tensor it waits for the next flush: see [K8](K8.md).

**Test:** `src/cp/rows_and_ids_test.cc`, `ANewHostThatComesBeforeItsPeersGetsItsRowWhenTheyCome`.

**Cost:** Two more passes over each batch of a small tensor, and the rows that the new hosts' cells name. At first it [shipped all rows](small_batches_reship_all_rows.md).

**Wrong guesses:** The first fix was [a full refresh under a trickle](trickle_keeps_campaign_without_component.md), which left the row zero for 10 s.
