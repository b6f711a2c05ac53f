# hot_cell_stops_recovery

**Found by:** a model testing the stored cells

**How it showed:** After 30,000 whole counts of about 1e12 in one cell, a crash stopped publishing for good: "the
recovered cells differ".

**Cause:** Sums past 2^53 round, and a replay adds in another order. Counts were taken for exact if each was at most
2^40, so the digests were compared.

**Fix:** If the digests differ, the workers look for a cell of 2^52 or more, or for negative counts that could have
taken one back. Only then are the count and the sum of squares enough. This needs nothing from the ledger, so a folder
that is stuck already goes on.

**Test:** `test_a_cell_whose_sum_has_rounded_is_recovered` in `tests/model/test_publishing.py`, and
`Recovery.OnlyAHugeCellOrHugeNegativeCountsExcuseTheDigest`.

**Cost:** One pass over the cells, in a recovery whose digests differ.

**Wrong guesses and what is left:** Summing all admitted counts in the ledger would not help a stuck folder, and would
give up the exact check for large counts that are spread over many cells.
