# new_host_gets_row_of_zeros

**Found by:** a model testing the fit and the factors.

**How it showed:** A new host that came with its service's first flows of an open hour got a row of zeros, and kept it.

**Cause:** Sources were solved first, while that component was still zero in the hour.

**Fix:** Time also comes first if the batch at least doubles some component in some bin. A host that comes before its
peers still has a row of zeros until the next full refresh, which an idle cluster now makes.

**Test:** `src/cp/rows_and_ids_test.cc`, `ANewHostGetsItsRowWithItsPatternsFirstCellsOfAnOpenHour`.

**Cost:** One more pass over the changes in a whole round.

**Wrong guesses:** The stricter gate alone made the script pass, since its batch then took a refresh. A larger tensor
would have had the bug.
