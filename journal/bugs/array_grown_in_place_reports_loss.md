# array_grown_in_place_reports_loss

**Found by:** a model testing the clients and connectors

**How it showed:** A JSON array of under 1 KiB grew in place. All rows were sent, but the follower said that some may be missing, and exited with 1. 0.4.0 passes.

**Cause:** The new text had to begin with the old, closing bracket included.

**Fix:** The bracket is left out of that comparison.

**Test:** `test_a_short_array_that_grows_in_place_has_lost_nothing` in `tests/ingest/test_ingest_watching.py`.
