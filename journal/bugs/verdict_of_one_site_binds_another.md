# verdict_of_one_site_binds_another

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** North marked its beacon `false`. South's later infection arrived as `false`, for the operator too.

**Cause:** A case did not say whose its status was.

**Fix:** It keeps the sites of each part's author, and a status holds for others only while the finding is all theirs ([bound-views.md](../bound-views.md)).

**Test:** `test_a_sites_verdict_binds_nobody_else` in `tests/access/test_neighbours.py`.
