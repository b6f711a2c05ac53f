# copy_of_grown_up_meets_original

**Found by:** a model testing the operator's tools

**How it showed:** `tidecp up` on a copied DIR called a later member of the original, which seated the copy's nodes. The
original lost acknowledged batches.

**Cause:** A copy kept the original's id, and `--moved` changed addresses only inside each founder's process.

**Fix:** A copy at another address calls only its `--peers`. See [A copy is another cluster](../copies.md).

**Test:** `tests/backup/test_copies.py`, `test_a_copy_never_calls_the_original_as_it_resumes_grows_and_is_repaired`.

**Cost:** A member that `--peers` leaves out must be replaced or removed in the copy.
