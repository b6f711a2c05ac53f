# bulk_soak_outruns_its_checker

Found by a model tracing stalls. The bulk soak with seed 23 failed `finding_ids_last` and `scans_reach_the_events`. The fault was the checker's.

- **Cause.** The bulk load's patterns are listed as thousands of sweeps. The checker read one page of each list, and took a finding that was not on it for absent. Its reader of events took at most 100 at a time, and fell behind.
- **Fix.** A finding may be missing from its birth's list only if that goes on past the page. Once a page of events is full, the reader asks for 1,000. The same run then passed.
