# corrected_advertise_never_joins

**Found by:** a model testing the operator's tools

**How it showed:** A node that had joined under a wrong address never came up under the right one.

**Cause:** It had an id, and never asked again.

**Fix:** A node whose control log is empty asks for its id at every start. If the cluster still lists the address that
it gave before, it replaces that member.

**Test:** `tests/operations/test_joining.py`, `test_false_starts_leave_nothing_behind`.
