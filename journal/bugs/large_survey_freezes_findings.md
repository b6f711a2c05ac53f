# large_survey_freezes_findings

**Found by:** a model testing as an operator, and one testing the core.

**How it showed:** Once a survey's findings passed 32 MiB, none was listed.

**Cause:** They were proposed as one control record.

**Fix:** `findings::split` cuts an update into records of about 8 MiB. It counts the findings' details too.

**Test:** `BookTest.RecordsTheLargestFindingsInSmallPartsAndShortensSome`.
