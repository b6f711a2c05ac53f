# old_founder_leads_though_called

**Found by:** a model testing the operator's tools

**How it showed:** A founder that rebooted from an old snapshot led alone after 9 s, although a newer member had called
it.

**Cause:** As in [init_founds_beside_live_member](init_founds_beside_live_member.md).

**Fix:** The same, and a lone voter no longer leads after a reboot. See [Which rollbacks can be
seen](../unseen-rollbacks.md).

**Test:** `src/consensus/rollback_test.cc`, `ANewerMemberThatHasCalledOnceIsNotForgotten`, and
`tests/failures/test_second_history.py`, `test_a_founder_that_returns_from_when_it_was_alone_waits_and_remembers_who_called`.

**Cost:** If the caller never returns and the voters are not sound, they wait for `tidecp resume`.
