# palo_alto_export_is_all_unsure

Found by a model that tested 0.8.0. With one rule that logs starts, 11,000 of 11,216 sessions of a PAN-OS export were unsure.

- **Cause.** `Elapsed Time (sec)` was no known duration, and an end with no duration was taken to have begun up to a day before.
- **Fix.** The name is known, and [a stated start is believed](sessions_of_no_length_are_unsure.md). The export may also have its newest rows first: an end then counts once the log has passed its beginning with no row for that.
- **Test.** `test_sessions_of_no_length_count_beside_a_rule_that_logs_starts`.
