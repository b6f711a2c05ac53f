# stopped_follower_gives_up_on_slow_cluster

**Found by:** a model testing the clients

**How it showed:** On a loaded machine, a stopped follower of a named pipe lost up to 6,300 rows, with exit 1, although the cluster was healthy.

**Cause:** It had 5 s in all, and each log takes three acknowledgements in a row.

**Fix:** The 5 s begin again at each acknowledgement. A stop ends after a minute at the latest, since a new writer could keep it going.

**Cost:** a stop may take up to a minute. A second signal still ends it at once.

**Test:** `test_a_stopped_follower_goes_on_while_batches_are_acknowledged` in `tests/ingest/test_ingest_pipes.py`.
