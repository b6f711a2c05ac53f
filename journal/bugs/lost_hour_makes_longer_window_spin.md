# lost_hour_makes_longer_window_spin

Found by a model testing the operator's tools. Three bytes rotted in a lone node's history, and its window was then lengthened. It stopped computing 272 times in 70 s, and nothing expired again.

- **Cause.** The failed read ended the attempt, and with it the count of failed tries.
- **Fix.** The workers agree that a read failed, and count it as a try. The last try takes back the bins that are newer than the unreadable one. Filings and surveys, the other readers of the history in an attempt, already caught such errors.
- **Test.** `test_a_longer_window_gives_up_on_damaged_hours_and_they_expire`.
