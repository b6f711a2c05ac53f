# other_flows_of_same_hour_pass_as_resend

**Found by:** a model testing the clients

**How it showed:** A collector that had lost its count sent seq 0 again, with the same hosts' flows of half an hour
later. It got 200, and the flows were not stored.

**Cause:** A batch's digest is a sum over its cells, taken after times are binned, and is linear in the counts. The
number of entries was not compared.

**Fix:** The node that takes a batch also hashes each row as it was sent, and the ledger keeps 28 bits of the sum
(`SentRows`). The number of entries is compared too. The old digest stays, since receipts show it and `ingest` adds it
up. The new one shares a stored number with `ahead_of_clock`, so no layout changes, and is written only from protocol 5
on.

**Test:** `test_other_flows_that_add_up_to_the_same_cells_are_no_resend` in `tests/api/test_ledger.py`.

**Cost:** Six bytes of the ledger for each remembered batch, and one more pass over a batch's rows.

Two tests of spellings sent another second of the same hour as a resend, to show that it fell into the same bin. They
now spell one second in every way, and the receipts' digests show the binning. A program that changes its rows' times
between tries now gets 409. A batch that 0.4.0 admitted has no such digest, and none can be made later.

At first every batch had that digest. A recorder that was written from the manual then got 409 for true resends, since
it bins the times in its CSV and not in its binary bodies. So a batch whose times are all the starts of their bins says
nothing of seconds, and has none. Other flows still pass for such a batch if they have as many rows and the same cells:
the cluster cannot tell them from the same flows, binned.
