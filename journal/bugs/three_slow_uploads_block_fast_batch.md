# three_slow_uploads_block_fast_batch

**Found by:** a model trying to break the fixes to clients

**How it showed:** Three slow uploads of 18 MB on a node of 2 GB kept a fast batch waiting for exactly 20 s, and none of
the three ever finished.

**Cause:** The fix of [steady_upload_is_cut_by_second_one](steady_upload_is_cut_by_second_one.md) could grant a waiter
its room before it had begun to wait, so it slept through its patience. And the upload that was outside the share was
cut for the other slow ones, each in turn.

**Fix:** A request looks again before it waits. A transfer that goes on is cut only for a client that is not slow
itself, and only after the slow ones that wait with half-read bodies have given up their room beyond half of the share.

**Test:** `Http.SlowUploadsThatWaitGiveWayBeforeTheOneThatGoesOn` in `src/serve/connection_test.cc`.

**Cost:** Several slow uploads that each outgrow the share finish one after another, and get 408 or 503 meanwhile.
