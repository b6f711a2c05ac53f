# self_caller_shows_other_sites_hosts

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** A customer sent a beacon of its own host to a public server, and one of that server to itself. It then got every customer's callers, with their names.

**Cause:** The view was made by hiding the others' hosts. The server was among those, so `hide` found no destination left, and returned the finding unchanged.

**Fix:** The view is built from the own hosts ([bound-views.md](../bound-views.md)). The script's second beacon is now also stored as unsure, so the test sends it with the operator's token.

**Test:** `tests/access/test_non_interference.py`.
