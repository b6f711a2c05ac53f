# okta_refuses_every_sign_in

**Found by:** a tester of 0.8.0, with a stand-in for the provider.

**How it showed:** Every sign-in got 400 at a provider that refuses a client that is named twice.

**Cause:** `client_id` was in the form beside Basic authentication.

**Fix:** It is left out there, and a refusal shows the provider's description.

**Test:** The provider of `tests/access/test_sign_in_faults.py` now refuses likewise, so all its tests show it.
