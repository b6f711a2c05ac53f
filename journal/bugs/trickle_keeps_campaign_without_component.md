# trickle_keeps_campaign_without_component

**Found by:** a model testing the fixes to the fit. 0.4.0 has it too.

**How it showed:** One stray flow a second kept a small campaign from getting a component.

**Cause:** A full refresh needed growth, or a pause of 2 s in all traffic.

**Fix:** Outside a backlog, one is also owed once a round has waited for it five times as long as that pause: 10 s in a small tensor.

**Test:** `tests/model/test_idle.py`, with `trickle`.

**Cost:** Under a slow stream, full refreshes may take up to a fifteenth of the time.
