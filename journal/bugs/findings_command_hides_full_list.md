# findings_command_hides_full_list

**Found by:** a model testing the answers of findings, lookups and the console.

**How it showed:** With over 4,096 findings, `tidecp findings --host` said that a weak scanner had none.

**Cause:** It ignored `is_full`.

**Fix:** It says on standard error that weaker findings may be missing.

**Test:** `test_a_full_list_says_what_it_dropped_and_a_poller_hears_that_it_fell_behind`.
