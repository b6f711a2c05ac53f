# sessions_of_no_length_are_unsure

Found by a model that tested 0.8.0. A scan's 200 sessions, each of under a second, were unsure for the feed's first day.

- **Cause.** A length of zero passed for an unknown one.
- **Fix.** A firewall's column that is named as a start is believed. NetFlow's events may carry their own time under such a name, so there it is believed once an end has shown a length, or has had the time of its beginning.
- **Test.** `test_sessions_of_no_length_count_beside_a_rule_that_logs_starts`.
