# dns_answer_holds_up_follower

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** One DNS answer with no request held back 399 of a quiet log's 400 rows.

**Cause:** It might be a scan's first probe, and waited for five seconds of the log's time only.

**Fix:** Five seconds with no new line end that wait too, unless five or more records fit a scan already.

**Cost:** Up to four probes are lost if the log falls quiet just after them. A follower that is stopped during the wait leaves those rows to the next run.

**Test:** `AnUnpairedAnswerDoesNotHoldUpAQuietLog` in `src/tools/ingest/series_test.cc`.
