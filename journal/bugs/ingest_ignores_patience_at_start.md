# ingest_ignores_patience_at_start

**Found by:** a model testing the clients and connectors.

**How it showed:** `ingest` gave up after 10 s if the cluster was away at its start.

**Cause:** The first request had a patience of its own.

**Fix:** It has `--patience`, and a follower waits for ever. The files are held meanwhile.

**Test:** `tests/ingest/test_ingest_rotation.py`, `test_a_follower_waits_for_a_cluster_at_its_start_and_ends_at_a_signal`.

**Cost:** A wrong URL is waited for too, with a note after 10 s.
