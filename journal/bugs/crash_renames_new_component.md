# crash_renames_new_component

**Found by:** a model testing the fit and the factors.

**How it showed:** After a crash of the only node, an unchanged component came back under a new id.

**Cause:** The version was published before its rows were in the model's log, and no other node had them.

**Fix:** A worker with no backup waits for that write before the version is published. The file is not synced, so a
power loss can still rename a component.

**Test:** `tests/model/test_components.py`, `test_a_new_component_keeps_its_id_through_a_crash_of_the_only_node`.

**Cost:** On one node, each version waits for its rows to reach the page cache.
