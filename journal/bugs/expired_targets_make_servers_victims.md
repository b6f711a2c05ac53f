# An expired target led a scan's victims by later, ordinary use

- **Found by:** A model testing findings.
- **How it showed:** A long scan probed a server once, in a bin that has expired. Ordinary use a day later made it the first victim, though the finding lacked it.
- **Cause:** [The query by findings](campaign_lists_strangers_as_victims.md) gave expired labels the finding's whole span.
- **Fix:** They count only in the bins before the window. There, as for any target, a victim's flows include ordinary ones within the span.
- **Test:** `test_an_expired_target_is_no_victim_of_later_use`, which failed before. Its first form did not wait for the expiry, so it failed with the fix too.
