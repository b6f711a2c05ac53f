# forgotten_reopening_reuses_event_id

**Found by:** a model testing the connectors

**Showed:** A finding that opened again among forgotten events was sent under the id of its first opening, which receivers drop as a repeat.

**Cause:** Every stand-in had its finding's id.

**Fix:** The bookmark has the findings that the receiver knows as open. Any other old finding takes an id from the forgotten range, which that receiver never got. Each had an event there, so there are enough. Stand-ins go in the order of their ids, and the bookmark moves with them.

**Cost:** Two receivers may get one stand-in under different ids. Keeping each finding's latest opening in the ledger would avoid that, but change a stored format, and not help with what 0.6.0 stored.

**Test:** `test_a_forgotten_reopening_comes_under_an_id_of_its_own` in `tests/alerts/test_delivery.py`
