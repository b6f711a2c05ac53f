# shared_scan_shows_others_targets

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** North's hosts had called 40 targets of a distributed scan. Its finding listed and counted all 240.

**Cause:** Once one source was own, every destination of no site was allowed.

**Fix:** Targets and sources come from each source's share ([bound-views.md](../bound-views.md)).

**Test:** `tests/access/test_non_interference.py`.
