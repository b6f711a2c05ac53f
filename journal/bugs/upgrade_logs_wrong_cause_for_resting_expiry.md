# upgrade_logs_wrong_cause_for_resting_expiry

**Found by:** a model trying to break the fixes to findings, retention and clients

**How it showed:** In an upgrade from 0.4.0 with a longer retention, the log said that a member runs without `--retain-hours`.

**Cause:** Below protocol 5 a longer retention is recorded as none, and the message knew only the other cause of that.

**Fix:** `why_nothing_expires` looks at what the members asked for.

**Test:** `RetentionTest.TheLogSaysWhyNothingExpires`.

**Cost:** None.
