# mixed_zeek_stream_counts_twice_after_upgrade

**Found by:** a model testing the fixes to `ingest`.

**How it showed:** A log that 0.4.0 had sent counted twice, with exit 0, if its second entry and a later one are now read in another way: Zeek's `quic`,
a time in 1970, an empty datagram from a low port. So did a part of a join whose first row is.

**Cause:** A log whose second entry differs from its receipt passes for another log, unless another reading explains it. Only other flags and `#` were tried,
and other first entries only at the top of a file.

**Fix:** Every row down to the second entry is tried, whatever rule now leaves it out. The search goes on past rows that 0.4.0 may have left out
(`may_be_newly_sent` in `readings.cc`). Other first entries are tried after each header too. A log that is recognised so is refused.

**Test:** `test_a_log_that_release_0_4_0_read_in_another_way` in `tests/ingest/test_ingest_readings.py`, on receipts that the release itself made.

**Cost:** The new rows of such a log must go in a file of their own. Each rule that sends a row which 0.4.0 left out must be named in `may_be_newly_sent`.
To take any later entry for the second would refuse ordinary logs that begin with equal flows.
