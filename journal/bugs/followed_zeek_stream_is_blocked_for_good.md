# followed_zeek_stream_is_blocked_for_good

**Found by:** a model testing the fixes to `ingest`.

**How it showed:** A follower stored the bare first row of a mixed stream of Zeek's as a connection. After its restart the log was refused for good.

**Cause:** A bare row was judged by those of the first 16 lines that had arrived, so one log was read in two ways.

**Fix:** Bare rows at the start wait until the log has 16 rows, a row as Zeek writes it, or is finished. They wait in the queue of one-way flows.

**Test:** `test_a_bare_row_of_zeek_waits_for_those_that_tell` in `tests/ingest/test_ingest_readings.py`.

**Cost:** The first 15 rows of a stream that was cut down come late.

**A closed file** with under 16 rows, all bare, is sent, and was refused for good if a fuller row then came among its first 16. Now the receipts are compared with the rows that are left
out above the first entry. If they hold nothing else, no entry can count twice, so the log is sent, with a note.
The tests are `test_a_closed_stream_of_zeek_grows_after_its_bare_rows` and `test_a_stream_of_zeek_that_was_sent_past_its_bare_rows_is_refused`.

**No fix is possible for the bare rows that were sent.** Take a closed `zeek.json` of one line:

    {"ts":1767225601,"uid":"C1","id.orig_h":"10.0.0.1","id.orig_p":40000,"id.resp_h":"::1","id.resp_p":445}

`jq` makes that of a `conn.log` with one connection, which must be sent. Zeek writes it for an `ntlm` record with no member set, which must not be.
To refuse it would fail every quiet hour of a site that cuts its logs down, and for good, since such a file never grows.

**How it ended:** those two histories have the same bytes and different right answers, so this is no longer listed as a bug. The row is a connection, and
[the manual](../../docs/exporters.md#where-the-bytes-do-not-tell) says so. Since a log is known by its bytes, a later reading that differs cannot block it.
`BareRowsOfZeekWaitForThoseThatTell` in `src/tools/parsers/reader_test.cc` holds the waiting, and `tests/exporters/test_exporters.py` the reading.
