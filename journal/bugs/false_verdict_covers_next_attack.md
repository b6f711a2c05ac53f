# false_verdict_covers_next_attack

Found by a model testing the fixes to findings. An audit was marked `false` and ended. Its host's later attack on other targets came back under the same id, and so was not among the `new`.

- **Cause.** A verdict was reconsidered only under a new id, and activity keeps its id for a whole window.
- **Wrong guess.** The script began to pass when a cluster with no retention got new ids again. With retention the bug was still there.
- **Fix.** When a survey brings an ended scan back, and it neither lies within its old labels nor keeps to its targets as a routine does, the ledger turns `false` into `new`. A new id would have broken the promise that returning activity keeps its own.
- **Test.** `test_false_does_not_cover_another_attack_under_the_same_id` in `tests/findings/test_triage.py`.
