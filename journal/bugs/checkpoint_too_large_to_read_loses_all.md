# checkpoint_too_large_to_read_loses_all

**Found by:** a model testing the core

**How it showed:** After 9 million flows to distinct IPv6 addresses were saved on one node, a restart never published
again.

**Cause:** One list of shared keys took 144 MB. The writer stored it, but a holder refused every reply over 128 MiB. At
256 MiB the writer would have aborted.

**Fix:** A holder answers with as many fragments as fit, and always with one, which fits because it arrived in a
message. The reader asks again for the rest. So a stuck folder of 0.4.0 opens. A list over 64 MiB is not shared, and the
writer refuses what fits no message, which keeps the log.

**Test:** `LargeSegments.*`, `CheckpointPlan.TilesWhoseListWouldBeTooLongShareNone`.

**Cost:** Tiles with that many keys each store their own.

**Notes:** One tile's cells of one period still cannot be saved if a fragment of them passes 248 MiB. Nothing is lost
then, but the log is not freed.
