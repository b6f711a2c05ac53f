# log_joined_to_its_copy_counts_twice

**Found by:** a model testing the clients and connectors.

**How it showed:** `zcat -f a.json a.json.gz | tidecp ingest` sent a log that was sent once more, with exit 0.

**Cause:** No known log was looked for at an entry that has the name of the current one.

**A first fix was undone.** It took any return of the first entry for a copy. A log of 600,000 rows of one second that repeat every 12,000
then lost 588,000 of them at its first send, with exit 0.

**Fix:** A copy must repeat the log's opening, which lasts until it has 8 different flows and two times. Real flows never repeat that, since time moves on.
A log of one time is doubted only where an earlier run ended, and only if it has not cycled before. The file
[stops at the copy](what_follows_a_copy.md) and fails with the line, so nothing is left out silently.

**Cost:** A log can no longer be replayed with `cat` to make a load, so `bench/ingest_pipe.py` lost `--repeat`. A log of one time that was sent after exactly
its first cycle is refused from there on, since it is the same bytes as a copy.

**Open in 0.5.0**, in `test_a_copy_of_a_new_log_that_nothing_marks`, which is expected to fail. Each case is the same bytes as a log whose rows must all count:

| The file | As a copy | As flows |
|---|---|---|
| Calls to ports 1 to 39 at one time, twice over | `cat a a` | Two rounds of a poller, in one second or with times that are cut to the minute |
| Rows A, then rows B of several times, then B again, with no header | `cat a b b` | The flows B last, and are exported at each timeout with the time of their start |

To stop at the first is the fix that was undone, with an error in place of silence: such a poller's log could never be sent. To stop at the second would block such
an exporter's log in the same way, and takes a mark in memory for every row of every log. Only a repeat of a log's own start is doubted, where a copy is by far the likelier.

**How it ended.** Two readings for those two cases. They are [in the table](../cursor.md#bytes-with-two-readings). A copy of the first log, of one under a header or of a given file is now passed over with exit 0, where it was refused.

**Tests:** `test_a_log_that_is_joined_to_its_own_copy` and `test_a_log_that_repeats_its_flows_counts_them_all` in `tests/ingest/test_ingest_matching.py`.
