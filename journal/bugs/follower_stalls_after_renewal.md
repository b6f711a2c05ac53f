# follower_stalls_after_renewal

**Found by:** a model testing the operator's tools

**How it showed:** After a renewal under a new authority, a running `ingest --follow` sent nothing more and said nothing, although its CA file had been replaced first. The rows stayed in the log until it was restarted.

**Cause:** A command read its CA file once. It takes a failed handshake for an outage, which a follower waits out.

**Fix:** Before each handshake, a CA file that has changed is read again. While it is missing or unreadable, the authorities that it last held stay in force.

**Test:** `test_a_follower_takes_a_new_authority` in `tests/access/test_access.py`.
