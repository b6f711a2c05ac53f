# followed_zeek_stream_is_blocked_for_good

**Found by:** a model testing the fixes to `ingest`.

**How it showed:** A follower stored the bare first row of a mixed stream of Zeek's as a connection. After its restart the log was refused for good.

**Cause:** A bare row was judged by those of the first 16 lines that had arrived, so one log was read in two ways.

**Fix:** Bare rows at the start wait until the log has 16 rows, a row as Zeek writes it, or is finished. They wait in the queue of one-way flows.

**Test:** `test_a_bare_row_of_zeek_waits_for_those_that_tell` in `tests/test_ingest_readings.py`.

**Cost:** The first 15 rows of a stream that was cut down come late.

**Still open**, in `test_a_closed_stream_of_zeek_grows_after_its_bare_row`, which is expected to fail: a closed file with under 16 rows, all bare, is the same bytes as
a short log that was cut down, and is sent. If a fuller row then comes among its first 16, the rest is refused with exit 1. No fix was built for that.
