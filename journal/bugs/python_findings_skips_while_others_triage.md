# python_findings_skips_while_others_triage

**Found by:** a tester of the clients.

**How it showed:** `findings(status="new")` lacked untouched findings while a colleague closed others.

**Cause:** `next` is an offset into a list that the present triage filters.

**Fix:** A page also gives `after`, which is its last finding's score and id. Python and the console page by that.

**Test:** `test_triage_between_two_pages_drops_no_finding` in `tests/access/test_neighbours.py`.
