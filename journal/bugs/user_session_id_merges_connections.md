# user_session_id_merges_connections

**Found by:** a model testing logs.

**How it showed:** Of a user's 100 calls with one `session_id` and no source port, one was stored.

**Cause:** Any id was taken for that of one connection.

**Fix:** With no source port, an unknown exporter's session id ties rows only by their events, or if they report one start again.

**Cost:** Reports of one connection that have only such an id and the time of logging now each count. The case `unknown, with ids` had just those bytes, and now calls its column `Connection ID`.

**Test:** The cases with a user's session in `tests/exporters/test_exporter_records.py`.
