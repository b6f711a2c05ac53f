# collectors_public_rows_count_for_all

**Found by:** the design of bound tokens, as a known limit.

**How it showed:** A collector's 200 made-up callers of a server put off another customer's beacon.

**Cause:** The rules judge all public hosts together.

**Fix:** Such rows are stored as unsure where the table gives hosts to other sites. A site's own public hosts still count for all ([bound-views.md](../bound-views.md)).

**Test:** `test_a_collectors_rows_between_strangers_hide_no_beacon_of_another_site` in `tests/access/test_neighbours.py`.
