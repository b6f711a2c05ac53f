# new_cluster_at_old_contact_stops_members

**Found by:** a model testing the fixes to agreement

**How it showed:** Members stopped for good when another cluster was founded at the address of their `--join` contact, which had long been removed.

**Cause:** A folder that no contact had confirmed asked for ever, and the first answer with another id was fatal.

**Fix:** A member that has caught up with its own cluster counts as confirmed. A founder that is alone does not.

**Test:** `test_a_member_that_has_caught_up_outlives_its_contact` in `tests/failures/test_second_history.py`.
