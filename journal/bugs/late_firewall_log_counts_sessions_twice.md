# late_firewall_log_counts_sessions_twice

**Found by:** a model testing [the roster](../roster.md).

**How it showed:** A firewall's file was sent after those on both sides of it. If it was short, all 200 sessions that ended in it counted again. So did 33 that began in it, and ended in a log that was sent later still.

**Cause:** It passed for another device's first log if it began less than half the next file's length before that file. And each end of a session from a gap counted, even once the gap was filled.

**Fix:** A firewall's log may follow one that another follows, if it begins over a minute before that other. An end that the roster names is left out.

**Tests:** `CountsIfItBeganInAnyShortGap` in `src/tools/ingest/series_test.cc`, and `AFileMayComeLate` in `roster_test.cc`.
