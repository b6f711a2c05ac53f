# http10_export_cut_looks_whole

**Found by:** a model testing the clients

**How it showed:** A factor fetched over HTTP/1.0 ended in the regular way when its node was killed.

**Cause:** HTTP/1.0 has no chunks, so the end of the connection was the end of the body, and the kernel ends a dead
process's connections in good order.

**Fix:** While such a reply is under way the socket has a linger of zero, so any end but the node's own last step is a
reset. A reply of one piece has a `Content-Length`. A length for all would need a whole pass before the first byte,
which takes longer than a proxy waits at full size.

**Test:** `tests/access/test_guards.py`, `test_a_factor_over_http_1_0_is_whole_or_visibly_cut`.
