# many_addresses_cannot_keep_others

**Found by:** the tests of sign-in, as a known issue of 0.8.0.

**How it showed:** Strangers from six addresses, whose codes the provider was slow to refuse, made a real sign-in wait.

**Cause:** The 16 threads were given out in order of arrival.

**Fix:** The address with the fewest sign-ins under way or lately failed goes first, and displaces a slow sign-in ([sign-in.md](../sign-in.md#strangers-at-the-door)). Strangers who share the real one's address, as behind a balancer, cannot be told from it.

**Test:** `test_many_addresses_cannot_keep_others_from_signing_in` in `tests/access/test_sign_in_faults.py`.
