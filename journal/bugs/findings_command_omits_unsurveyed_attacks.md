# findings_command_omits_unsurveyed_attacks

**Found by:** a model testing the answers of findings, lookups and the console.

**How it showed:** `surveyed_batches` covered a log whose attacks were not all listed, so `tidecp findings` omitted one with no warning.

**Cause:** Every survey moved the figure, though only a full one finds everything.

**Fix:** Only a full survey moves it. On a large tensor under a stream the figure now lags by up to that survey's rest, and the command waits its 10 s and warns. A survey of beacons would have moved it sooner, but misses slow scans and popular destinations.

**Test:** `test_surveyed_batches_hold_no_finding_that_is_not_listed`.
