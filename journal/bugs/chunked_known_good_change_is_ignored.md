# chunked_known_good_change_is_ignored

**Found by:** a model reading the fixes to the HTTP interface

**How it showed:** `POST /v1/known-good` with its change in a chunked body got 200, and nothing changed.

**Cause:** The route knew a body only by its `Content-Length`.

**Fix:** It also knows one by its `Transfer-Encoding`, and answers 400.

**Test:** `test_a_change_of_known_good_hosts_in_a_chunked_body_is_refused`.
