# unknown_transfer_encoding_runs_body

**Found by:** a model testing bad input and the guards

**How it showed:** With `Transfer-Encoding: chunked, gzip`, a batch's body was carried out as the next request.

**Cause:** Beast takes such a request to have no body.

**Fix:** Anything but one `chunked` over HTTP/1.1 gets 400. Every malformed request ends its connection.

**Test:** `tests/access/test_guards.py`, `test_a_body_of_an_unknown_coding_is_no_request`.
