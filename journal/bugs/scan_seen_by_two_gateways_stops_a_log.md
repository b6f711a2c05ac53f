# scan_seen_by_two_gateways_stops_a_log

**Found by:** a model testing the clients. No release had it.

**How it showed:** Two followed logs had one burst of 20 equal lines. The first was then refused for good.

**Cause:** The burst held the first log's last landmark, so the second's later rows extended the first's cursor.

**Fix:** [No log moves the cursor of another](../landmarks.md#a-piece-keeps-its-own-cursor).

**Cost:** The second log fails once, since the rows above the landmark may have counted twice.

**Test:** `PieceTest.TwoLogsGoOnBelowABurstThatBothHave` in `src/tools/ingest/pieces_test.cc`.
