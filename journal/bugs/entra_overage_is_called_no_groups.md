# entra_overage_is_called_no_groups

**Found by:** a tester of 0.8.0, with a stand-in for the provider.

**How it showed:** Someone in over 200 groups was told of "none of the 0 groups".

**Cause:** The link that Entra ID sends in place of the groups was ignored.

**Fix:** The refusal names that cause and its remedy. Their sessions still end, since the latest sign-in has shown no role.

**Test:** `test_a_former_admin_keeps_no_session` in `tests/access/test_sign_in_faults.py`.
