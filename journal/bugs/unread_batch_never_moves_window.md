# unread_batch_never_moves_window

**Found by:** a model testing the operator's tools

**How it showed:** A node of 140 MB with retention got one batch of 49 MB for each bin. The third got 429 for good, and the window never moved. 0.4.0 passes.

**Cause:** A batch that is refused before it is read did not make the cluster count as full, as one that is refused later does.

**Fix:** Both refusals go through `Intake::note_lack_of_room`.

**Test:** `test_a_batch_that_is_refused_unread_gets_the_window_moving` in `tests/ingest/test_unread_batches.py`.
