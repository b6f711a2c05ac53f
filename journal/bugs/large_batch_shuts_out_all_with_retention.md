# large_batch_shuts_out_all_with_retention

**Found by:** a model reading the fixes to memory

**How it showed:** With retention, a client kept sending a large batch that did not fit a partly full node. All that time, batches of ten rows got 429 too.

**Cause:** Such a batch made the cluster count as full for 3 s, so that the window would move for it. A full cluster refuses everybody.

**Fix:** The node reports that it still takes smaller batches, and the leader records a refusal of its own kind. That moves the window as before, and refuses
nothing by itself. Below protocol 5 the old rule holds, since release 0.4.0 refuses for any recorded cause.

**Not chosen:** To ignore the batch, as a cluster without retention does. A sender of one large batch an hour would then wait for ever for its own hour to move the window.

**Test:** `test_a_large_batch_that_waits_for_the_window_shuts_out_nobody` in `tests/api/test_large_batches.py`.

**Cost:** The status and the metric still say that the cluster is refusing.
