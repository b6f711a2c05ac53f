# tag_queries_pass_memory_limit

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** Sixteen queries by a tag of a million addresses took a node to 654 MB, with a limit of 500.

**Cause:** Each query copied, encoded and decoded the set, and nothing counted that.

**Fix:** Queries with large sets take turns. The peak is 233 MB ([bound-views.md](../bound-views.md)).

**Test:** `test_queries_by_a_large_tag_keep_to_the_memory_limit` in `tests/access/test_neighbours.py`.
