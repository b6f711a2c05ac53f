# trickling_upload_blocks_fast_large_batches

**Found by:** a model trying to break the fixes to findings, retention and clients

**How it showed:** On a node of 2 GB, one upload at 20 kB/s kept out every 18 MB batch at 40 Mbit/s.

**Cause:** Since [three_slow_uploads_block_fast_batch](three_slow_uploads_block_fast_batch.md), the transfer outside the
share gave way only to a client that is not slow, and any upload that lasts over a second counts as slow.

**Fix:** If it needs over 10 s more, it also gives way to a transfer that at its own pace would finish four times as
soon, whether that waits for room or is about to be cut. Each such cut favours one that is much nearer its end, so
uploads at like paces do not cut each other for ever.

**Test:** `Http.AnUploadThatTricklesGivesWayToALongOneThatIsFarFaster` in `src/serve/connection_test.cc`.

**Cost:** A slow upload that outgrows the share gets 408 for as long as far faster ones need the room.

**Seen on the way:** `Http.StalledUploadsGiveWayWhenMemoryIsShort` hung now and then, with and without this fix. Its one
stalled upload can end up outside the share, where nobody waits for it and it is rightly left alone. It now has two.
