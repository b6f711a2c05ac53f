# two_sweeps_swallow_beacon

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** A beacon was dropped for a host scan that did not count it.

**Cause:** `Reach::has` tests a scan's hosts and ports apart, and not as pairs.

**Fix:** A scan's detail keeps the targets by which its fibres were counted, and a beacon's caller is held against the same targets.

**Test:** `Lookalikes.OnlyAFibreThatAScanCountsIsNoBeacon`, and `tests/findings/test_finding_rules.py`.

**What is left:** A scan without its detail, as during an upgrade from 0.4.0, or with over 1 MiB of targets, is still judged by hosts and ports apart.
