# replay_cut_by_a_run_counts_twice

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A run ended after 150 of 200 rows that a shipper replayed. The other 50 counted twice.

**Cause:** The next run looked for replays only below the cursor.

**Fix:** It looks above it too.

**Cost:** Up to 16 comparisons for each row that is checked. This was not measured.

**Test:** `ARunMayEndInsideAReplay` in `src/tools/ingest/pieces_test.cc`.
