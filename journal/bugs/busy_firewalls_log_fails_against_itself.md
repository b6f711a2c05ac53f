# busy_firewalls_log_fails_against_itself

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A log that began amid over 32,768 open sessions was sent, and each rerun exited with 1. The counts were right.

**Cause:** Its beginnings met its own entry on the shelf, the one that stands for the sessions with no room.

**Fix:** That entry's key names the unbroken run of logs that made it, and those ignore it.

**Cost:** Other keys have 47 free bits, and not 48.

**Test:** `ALogThatBeginsAmidVeryManyMayBeRunAgain` in `src/tools/ingest/series_test.cc`.
