# undone_end_never_reopens_if_it_grows

**Found by:** a model testing the forwarder's fixes

**Showed:** A restore undid an end, and the finding grew before the forwarder looked. No `opened` came.

**Cause:** A finding with any later event was left to that event, but `grew` opens nothing.

**Fix:** A finding whose next event is `grew` counts as open.

**Cost:** One that grows into a filter at that time may open twice.

**Test:** `test_an_undone_end_reopens_a_finding_that_has_grown_since` in `tests/backup/test_lineage.py`
