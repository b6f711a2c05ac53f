# stalls_that_go_on_starve_others

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** While 120 stalled uploads a second arrived, 9 of 10 small batches got 503 after 20 s.

**Cause:** `Quota::next_waiter` serves the newest first, and newer stalled clients get ahead of a request that has arrived whole.

**Still open.** Release 0.4.0 has it too. We have not tried a fix.
