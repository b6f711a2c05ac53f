# second_renewal_forgets_new_authority

**Found by:** a model testing the operator's tools

**How it showed:** After a renewal that took a new authority, a second one said only that clients need nothing.
Following it before `ca.pem` was handed out would lock them out.

**Cause:** The advice compared the folder with itself, and the command cannot know what the clients have.

**Fix:** It names that condition.

**Test:** `test_a_second_renewal_recalls_the_authority_of_the_first`.
