# firefox_answers_null_during_a_reload

**Found by:** CI, on a commit that had passed the same checks elsewhere

**How it showed:** The test of signing in and out failed once in Firefox, with a `TypeError` in the tests' driver.

**Cause:** Signing out reloads the page. If a page goes away while Firefox runs a driver's script in it, Firefox answers null, and the driver expected a list. The console was right.

**Fix:** The driver asks the next page. What the test asserts is unchanged.

**Wrong guess:** A promise that never settles was to force the race. It did not show the fault in Firefox.

**Test:** `test_the_driver_reads_a_page_that_reloads_as_signing_out_does` reads a page without a pause through 30 reloads. Without the fix it fails with the same error.
