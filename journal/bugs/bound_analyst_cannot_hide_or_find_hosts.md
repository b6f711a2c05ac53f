# bound_analyst_cannot_hide_or_find_hosts

**Found by:** a tester of 0.8.0's console.

**How it showed:** *Hide it* was refused for hosts that only the table gives a site, and the peer `::/0@north` that the refusal advised hid nothing. A search for an own private host without `@north` found nothing.

**Cause:** The console took the site from `@SITE` alone, and so did that peer.

**Fix:** In a site's own entry that peer also stands for the site's hosts by the table, and the console asks for a host's site. A private address without a site gets links to the token's own.

**Test:** `test_a_bound_analyst_hides_and_finds_hosts_in_the_console` in `tests/access/test_neighbours.py`.
