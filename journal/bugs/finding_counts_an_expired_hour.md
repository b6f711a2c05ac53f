# finding_counts_an_expired_hour

**Found by:** a tester of an earlier release. It was a known issue of 0.8.0.

**How it showed:** a finding counted an hour that its version had lost, while `surveyed_batches` equalled `batches`. Under a large feed that lasted about 15 minutes.

**Cause:** a list knew its survey's batches but not its window, and an expiry did not bring the next survey forward.

**Fix:** from level 9 a list has its survey's window, and `surveyed_batches` stays below `batches` while the version's window begins later. An expiry also starts a full survey at once, unless bins pass faster than the survey's rest. Until that survey ends the counts are still the old ones, but the reply no longer calls them exact.

To look for expired bins in the findings themselves needs no format, but a finding lists only its newest 168.

**Cost:** up to one more full survey, and one more version, for each bin.

**Test:** `tests/findings/test_expired_findings.py`, and `SurveySchedule.CountsAgainAsSoonAsAnHourHasExpired`.
