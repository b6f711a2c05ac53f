# known_good_remove_leaves_host_hidden

**Found by:** a model testing bad input.

**How it showed:** A removal in another spelling got 200 and changed nothing.

**Cause:** Entries were compared as text.

**Fix:** The route compares them as networks.

**Test:** `tests/findings/test_finding_rules.py`, `test_a_known_good_entry_is_one_network_however_it_is_written`.
