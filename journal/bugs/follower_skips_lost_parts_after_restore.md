# follower_skips_lost_parts_after_restore

**Found by:** a model testing the clients and connectors.

**How it showed:** After a restore, a follower of a log whose header repeats never sent the lost parts, although the file grew, and it exited 0.

**Cause:** Each part has a producer of its own, and the check for a restore asked only about the part being sent, whose seq 0 needs nothing before it.
The check was also skipped for the first batch that a follower added to a chain that an earlier run had sent.

**Fix:** Before the first batch after a pause, `Upload` asks about every chain that it has sent or matched since the check before the last.
A restore takes away the newest batches, so these stand for the older ones.

**Cost:** Two small requests for each part of a log that grows while it is followed.

**Test:** `test_a_follower_sends_every_part_that_a_restore_lost` in `tests/test_ingest_rotation.py`.
