# further_session_ends_the_newest

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** After `session_hours` was shortened, a seventeenth session ended the newest.

**Cause:** The session that would end first was taken for the oldest.

**Fix:** From protocol 9 on, a person's token keeps the order in which the sessions began.

**Test:** `People.LoseTheSessionThatBeganFirstAfterSessionsWereShortened`.
