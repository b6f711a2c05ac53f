# follower_skips_lost_parts_after_restore

**Found by:** a model testing the clients and connectors.

**How it showed:** After a restore, a follower of a log whose header repeats never sent the lost parts, although the file grew, and it exited 0.

**Cause:** Each part has a producer of its own, and the check for a restore asked only about the part being sent, whose seq 0 needs nothing before it.
The check was also skipped for the first batch that a follower added to a chain that an earlier run had sent.

**Fix:** Before the first batch after a pause, `Upload` asks about the last 16 chains that it has sent or matched.
The cluster's ids [stand for the older ones](restore_in_catch_up_loses_parts.md).

**What failed:** To ask about every chain. A model that tested this saw a follower stall for 14 s on a log of 2,016 parts (`RotationTest.AFollowerLooksForARestoreInAFewOfALogsParts`).
Another saw the follower of a pipe end at a restore, and drop the rows that came later. It now says that earlier parts are lost, and goes on (`test_a_follower_of_a_pipe_of_parts_goes_on_after_a_restore`).

**Cost:** Up to 16 small requests whenever a log of many parts grows.

**Test:** `test_a_follower_sends_every_part_that_a_restore_lost` in `tests/ingest/test_ingest_rotation.py`.
