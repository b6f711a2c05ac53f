# more_logs_of_0_4_0_count_twice

**Found by:** a model trying to break the fixes to the clients, pins and removals

**How it showed:** After the upgrade, whole logs were sent again, with exit 0.

**Cause:** This release reads some rows in another way, and [recognises 0.4.0's readings from a list](mixed_zeek_stream_counts_twice_after_upgrade.md), which was too short.

**Fix:** The list was checked against the differences between the two releases' readers, and names kinds of row where it named exporters:

- Any row from a lower class of port than its destination's may be newly sent, whichever flags make it a request. So may a SYN with an ACK in any log of AWS,
  and a row with a time before 1970.
- A row is also tried with each date of 1970 in its line, and with `::` for `0.0.0.0` and the reverse. That holds for a log's first row too.

**Test:** Twelve more logs in `test_a_log_that_release_0_4_0_read_in_another_way` in `tests/ingest/test_ingest_readings.py`. Also 880 logs of its 11 kinds, with odd rows at
random places, were sent by 0.4.0 in one run or two, and then by this build. None gained more entries than it had odd rows, or had more than it had rows.

**Cost:** Such a log is refused, and its new rows must go in a file of their own. It is still a list: a change to how rows are read must be added to it.
