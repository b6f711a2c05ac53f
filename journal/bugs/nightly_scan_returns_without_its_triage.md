# nightly_scan_returns_without_its_triage

Found by a model testing the core. A scan that took two bins, and came back to the same targets a day later, had no status, owner or notes. 0.6.0 kept them.

- **Cause.** A finding forgot its labels as their bins expired. So the return's first targets were compared with the last targets of the pass before.
- **Fix.** From protocol 7 a scan keeps the hosts and ports that it has lost, in `Finding::expired`, and triage compares all of them.
- **Cost.** A scan that outlasts the window takes up to one more set of hosts in each record.
- **Test.** `test_a_return_is_judged_by_all_targets_of_both_passes` in `tests/findings/test_triage.py`.
