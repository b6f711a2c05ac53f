# finding_never_names_its_component

**Found by:** a model testing the answers of findings, lookups and the console.

**How it showed:** On an idle cluster a scan kept `component` null, although the last refresh had given it one.

**Cause:** Only a full survey reads the components, and a refresh did not call for one.

**Fix:** A version with a new component, or with a fit that has become exact, outdates the surveys. That costs an idle cluster one more full survey. One that changes nothing is no longer recorded, so it brings no further version.

**Test:** `test_a_scan_names_the_component_that_the_last_refresh_gives_it`.
