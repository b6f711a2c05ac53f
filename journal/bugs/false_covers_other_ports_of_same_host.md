# false_covers_other_ports_of_same_host

Found by a model testing the fixes. An ended scan of 100 ports came back with 1,500 others, and stayed `false`.

- **Cause.** The rule for routines allows any ports, up to 16 times as many.
- **Fix.** 64 labels that the scan never had also make another attack.
- **Test.** `test_false_does_not_cover_other_ports` in `tests/findings/test_triage.py`.
