# demoted_admin_keeps_sessions_past_100_sites

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** A former admin whose groups gave 120 sites got 400, left no audit line, and kept an admin's session.

**Cause:** The error came before the sign-in was logged, and before old sessions were ended.

**Fix:** Once the ID token is verified, every outcome is the person's: it is logged, and any but an outage of the provider decides their sessions.

**Test:** `test_a_former_admin_keeps_no_session` in `tests/access/test_sign_in_faults.py`.
