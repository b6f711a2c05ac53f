# label_sent_with_zero_has_no_row

**Found by:** a model testing the clients.

**How it showed:** A label that was sent only with the value 0 had no row.

**Cause:** Pieces that change nothing were dropped, when a batch was applied and again when cells were gathered on the
root.

**Fix:** A piece from zero to zero is kept. `cell_store_test.cc` counted no piece for it, and now counts exactly one.

**Test:** `src/cp/rows_and_ids_test.cc`, `ALabelThatWasSentOnlyWithZeroHasARow`.

**Cost:** Such a cell takes a piece's memory.
