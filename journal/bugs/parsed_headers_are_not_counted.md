# parsed_headers_are_not_counted

**Found by:** a model testing bad input and the guards

**How it showed:** 312 waiting uploads with 16,000 query arguments each took a node past 500 MB.

**Cause:** `Call` kept a tree of all arguments, and a string for each segment of the path. The header's lease ended when
it was whole.

**Fix:** The query is decoded on demand, so no cap on arguments is needed, and a long `known-good` request still works.
A header over 4 KiB waits for room, and is counted until its reply is sent. The number of connections follows the memory
limit, since a TLS handshake needs no token either.

**Test:** `tests/access/test_guards.py`, `test_waiting_requests_hold_little_more_than_their_headers`.

**Cost:** A node with under 16 GiB takes fewer than 32,768 connections at once.
