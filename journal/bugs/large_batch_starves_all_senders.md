# large_batch_starves_all_senders

**Found by:** a model testing the stored tensor.

**How it showed:** A batch of a million flows among 200 hosts got 429 for ever from an empty node of 1,000 MB, and its resends shut out all other senders.

**Cause:** Each entry was priced as a new label, and a batch that did not fit alone made the cluster count as full.

**Fix:** A batch is priced by its labels and its bare entries. One that would not fit an empty cluster gets 413, and `ingest` sends it in eighths. A large batch that does not fit now gets 429, and the cluster does not count as full. We did not make that answer final, since the room changes with every refresh.

**A wrong guess:** Our first fix passed one run, and in the next the large batch still got 429 throughout. We take the cause to be the measured cost of a cell, which is mostly fixed cost while a share is small. Bare entries no longer pay that. A nearly empty cluster also answered 413 by the room that it had, which was [another bug](final_413_for_batch_that_fits.md).

**Test:** `tests/api/test_large_batches.py`. Two tests in `tests/model/test_publishing.py` expected 429 for a batch that can never fit, and now expect 413.

**What is left:** The case of retention was [another bug](large_batch_shuts_out_all_with_retention.md). The Python client raises the 413, since an id names one batch.
