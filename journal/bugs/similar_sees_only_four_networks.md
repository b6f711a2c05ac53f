# similar_sees_only_four_networks

**Found by:** a tester of 0.8.0's answers.

**How it showed:** a fellow that shared six of a bot's ten swept networks was not listed at all.

**Cause:** each network cost a pass over the cells to learn its size, so only the four widest were tried.

**Fix:** one pass counts all the networks, grouped by host and port. Only a network with too many hosts to count stops it, and up to three further passes go on behind that. So the most passes are as before, and the usual case has one in place of four.

**Test:** `test_a_fellow_is_found_in_any_of_a_bots_networks` has 13 networks, of which the first is too large. It fails on 0.8.0.
