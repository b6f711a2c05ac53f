# follow_ignores_sigterm_in_outage

**Found by:** a model testing the clients and connectors.

**How it showed:** A follower ran on for 600 s after SIGTERM.

**Cause:** Retries did not look at the signal.

**Fix:** The main thread ends the process 5 s after it, and names the files that are behind. Passing a flag to the retries
would not end a read from a hung node.

**Test:** `tests/ingest/test_ingest_rotation.py`, `test_a_follower_waits_for_a_cluster_at_its_start_and_ends_at_a_signal`.

**Cost:** None.
