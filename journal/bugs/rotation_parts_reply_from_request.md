# rotation_parts_reply_from_request

**Found by:** a model reading the code of `ingest`.

**How it shows:** In one-way flows between ports of one class, such as NTP's, a request ends one file and its reply begins the next. Both are stored.

**Still open. No fix was built.** The reply could be judged by the end of the file before it. But that file expires, and a rerun would then read other entries,
which no longer match the receipts: the log would be refused from there on. Without that file the reply is the same bytes as a request that got no answer.

**Test:** `tests/test_ingest_matching.py`, `test_a_reply_that_rotation_parts_from_its_request_is_left_out`. It is expected to fail.
