# replayed_rows_bar_log_for_good

**Found by:** a model testing the clients. No release had it.

**How it showed:** A log in which a shipper had replayed 200 rows was sent once, and then refused for ever as an edited copy.

**Cause:** The replay was left out of the cursor's hash, but the next reading hashed it.

**Fix:** The cursor passes every record, and only the replay's flows are left out (`ingest/logs/replays`).

**Cost:** Up to 4 MB for each log in hand. A replay from over a million rows above counts again, and so do its first rows if they were sent before its first landmark came.

**Test:** `PieceTest.ALogGoesOnBelowRowsThatItsShipperReplayed` in `src/tools/ingest/pieces_test.cc`.
