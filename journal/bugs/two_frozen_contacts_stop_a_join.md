# two_frozen_contacts_stop_a_join

**Found by:** a model testing wide clusters

**How it showed:** A node could not join while its first two contacts were frozen.

**Cause:** It waited 30 s for each, and gave up after 60 s.

**Fix:** It waits 5 s for each, and gives up only at the end of a round of them all.

**Test:** `tests/operations/test_joining.py`, `test_frozen_contacts_only_delay_a_join`.
