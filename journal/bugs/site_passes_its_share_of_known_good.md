# site_passes_its_share_of_known_good

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** Ten changes at once gave one site all 4,096 entries.

**Cause:** The share was checked before the record was proposed.

**Fix:** The record has the token's sites, and the share is checked as it is applied. Triage had no share at all, and now has one in the same way.

**Test:** `test_changes_at_once_do_not_pass_a_sites_share_of_known_good` and `test_a_site_has_a_share_of_the_room_for_triage` in `tests/access/test_neighbours.py`.
