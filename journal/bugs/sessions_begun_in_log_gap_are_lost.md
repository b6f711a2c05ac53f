# sessions_begun_in_log_gap_are_lost

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** Two files of an SRX, two hours apart, were sent one by one. The 60 sessions that began between them never counted, with exit 0.

**Cause:** [A fix](backfill_counts_sessions_twice.md) let a firewall be silent for a day, and every start before the later file passed for counted.

**Fix:** The prelude keeps the feed's last gap: a pause of over 32 minutes, or of over two in syslog if 32 rows were due in it. A session that began there counts at its end, and goes on the shelf in case the missing file comes later. Where ends tell no start, the log after a busy feed's gap is read as a feed's first.

**Cost:** Some doubles are preferred to a loss. A session that outlasts two gaps counts twice, and so does one that outlasts one outage if its end tells no start.

**Second fix:** NSEL's sessions that began in a gap of under 32 minutes were still left to the missing file. [The roster](../roster.md) now shows that no log has counted them.

**Test:** `CountsIfItBeganInAGapBetweenTwoFiles` and `CountsIfItBeganInAnyShortGap` in `src/tools/ingest/series_test.cc`.
