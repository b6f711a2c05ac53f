# up_sends_clients_to_removed_node

**Found by:** a model testing the operator's tools

**How it showed:** After `members remove 0`, `up` named that node as the one to use.

**Cause:** It listed its children, members or not.

**Fix:** As for [up_waits_in_silence](up_waits_in_silence.md). `cluster.json` and the last line have only members.

**Test:** `tests/operations/test_up.py`, `test_only_its_own_members_are_awaited_and_listed`.
