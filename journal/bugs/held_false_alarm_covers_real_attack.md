# held_false_alarm_covers_real_attack

Found by a model testing the fixes. A false alarm that stayed listed kept `false` when its host swept another network on another port.

- **Cause.** Only a finding that had ended was judged again.
- **Fix.** So is a listed one that begins a new bin with new hosts and new ports at once. One that only grows keeps the analyst's verdict, as a running audit must.
- **Test.** `test_false_does_not_cover_other_ports` in `tests/findings/test_triage.py`.
