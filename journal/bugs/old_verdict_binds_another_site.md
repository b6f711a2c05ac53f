# old_verdict_binds_another_site

**Found by:** a tester of the fix for [verdict_of_one_site_binds_another](verdict_of_one_site_binds_another.md).

**How it showed:** A bound analyst's `false`, given before every node was upgraded, hid another site's later infection.

**Cause:** Such a status has no sites, and so passed for the operator's.

**Fix:** A case knows whether its status has a stated author. A `false` without one becomes `new` when its finding may have reached another customer ([bound-views.md](../bound-views.md#verdicts)).

**Test:** `test_a_verdict_from_before_the_upgrade_binds_nobody_else` in `tests/access/test_neighbours.py`.
