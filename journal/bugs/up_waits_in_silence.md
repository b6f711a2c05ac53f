# up_waits_in_silence

**Found by:** a model testing the operator's tools

**How it showed:** Once a node of its folder had been replaced, `up` never got ready, and said nothing.

**Cause:** It awaited every id below `--nodes`, in a loop that printed nothing.

**Fix:** It awaits the members that have one of its own addresses, and says what for.

**Test:** `tests/operations/test_up.py`, `test_only_its_own_members_are_awaited_and_listed`.
