# rerun_with_portless_counts_twice

**Found by:** a model testing the clients and connectors.

**How it showed:** A rerun with `--portless` sent logs again.

**Cause:** The log shared only its first entry with its chain, which passed for chance.

**Fix:** Before that is believed, the lines are read under the other flags. If one reading gives the second entry that was
sent, the run stops. It also stops if a long log has that entry a few rows further on, as after broken rows were mended.

**Test:** `tests/ingest/test_ingest_matching.py`, `test_a_rerun_with_portless_changed`.

**Cost:** None.
