# restart_of_large_node_refuses_for_good

**Found by:** a model trying to break the fixes to memory

**How it showed:** After one crash and return, every batch was refused while the large node held 33 of 4,000 MB.

**Cause:** `best_deal` never spares a node that has tiles.

**Open:** No fix was tried. It needs a way to move tiles off a node that lacks memory.

**Test:** Its script in `tests/known_issues/`.
