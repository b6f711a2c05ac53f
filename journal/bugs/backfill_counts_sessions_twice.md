# backfill_counts_sessions_twice

**Found by:** a model mending [the same for an ASA](asa_backfill_counts_open_connections_twice.md).

**How it showed:** A session of SRX or NSEL counted at its end and at its beginning if the later file was sent first, or 32 quiet minutes after the other. With NSEL's event times it did so in order too.

**Cause:** A feed's first log rightly counts the ends of open sessions, but left no word of them. A pause ended a feed. And those first ends passed for proof that NSEL logs no beginnings.

**Fix:** Those sessions go on [the shelf](../forgotten-connections.md#the-shelf), where each beginning is looked up. Any firewall that logs beginnings may be silent for a day. In its first day, NSEL needs only one beginning for two lone ends.

**Cost:** Two look-ups for each day of a firewall's log. If NSEL gives no start times, and logs the beginnings of only some classes, a log that is sent alone may leave the other classes out, and says so in its summary.

**Test:** `SessionTest` in `src/tools/ingest/series_test.cc`, with three files in each order.
