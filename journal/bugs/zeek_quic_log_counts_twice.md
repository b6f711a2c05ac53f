# zeek_quic_log_counts_twice

**Found by:** a model testing the clients

**How it showed:** Every QUIC connection of a stock Zeek counted twice.

**Cause:** `history` was listed as a column that only `conn` has, and `quic.log` has it too.

**Fix:** It is no longer such a mark.

**Test:** `tests/exporters/test_exporters.py`, "zeek's quic log".
