# removed_admin_keeps_session_with_adfs

**Found by:** a tester of 0.8.0, with a stand-in for the provider.

**How it showed:** A former admin with no group got 503, left no audit line, and kept an admin's session.

**Cause:** The ID token had no groups, and the user info's 401 was taken for an outage.

**Fix:** A refusal of the user info gives no further claims, and the message says that it was refused.

**Test:** `test_a_former_admin_keeps_no_session` in `tests/access/test_sign_in_faults.py`.
