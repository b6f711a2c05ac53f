# refused_pin_request_ends_old_pin

**Found by:** a model testing bad input and the guards

**How it showed:** `pin?pin=mine&covers=no` got 400, and the version that `mine` had pinned expired.

**Cause:** `covers` was read after the pin had moved.

**Fix:** All arguments are read first.

**Test:** `tests/access/test_guards.py`, `test_a_refused_request_moves_no_pin`.
