# retried_chunk_stops_rest_of_log

**Found by:** a model testing the clients. No release had it.

**How it showed:** An earlier chunk came again in a log, and none of the 4,000 rows below it was sent.

**Cause:** The rest of the log was checked as a piece of itself, from which it parted.

**Fix:** A replay is compared row by row with the marks of the log's last million records, upwards and downwards from its landmark. So it ends just where the rows differ.

**Test:** `PieceTest.ALogGoesOnBelowRowsThatItsShipperReplayed` in `src/tools/ingest/pieces_test.cc`.
