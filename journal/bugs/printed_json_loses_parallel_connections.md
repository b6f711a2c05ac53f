# printed_json_loses_parallel_connections

**Found by:** a model testing the clients and connectors.

**How it showed:** Distinct flows at the end of a file of printed JSON were dropped.

**Cause:** An entry was named by its last line, which is a brace.

**Fix:** It is named by all its lines, unless the cluster knows the old name.

**Test:** `tests/ingest/test_ingest_matching.py`, `test_printed_objects_are_told_apart_by_all_their_lines`.

**Cost:** Release 0.4.0 does not recognise such a log once this one has sent it.
