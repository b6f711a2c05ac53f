# known_good_host_turns_monitor_into_beacons

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** Marking one of eight polled hosts known good listed seven beacons.

**Cause:** Known-good destinations were left out before a source's fibres were counted.

**Fix:** They are left out afterwards, so a survey reads their steady callers too.

**Test:** `Survey.KnowsAMonitorOneOfWhoseHostsIsKnownGood`. The rules in `tests/finding_rules.py` had the same order, and were changed with it.
