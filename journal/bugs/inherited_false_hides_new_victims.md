# inherited_false_hides_new_victims

Found by a model testing the core. A return that began at the old target stayed `false` when it went on to a new one, though no analyst had seen it.

- **Cause.** The copy was judged only at the finding's birth, which in a live stream is its first two seconds.
- **Fix.** A copy is marked by its time of change, and is judged again whenever its finding grows. An analyst's own verdict on a listed finding stays.
- **Test.** `test_a_return_is_judged_by_all_targets_of_both_passes` in `tests/findings/test_triage.py`.
