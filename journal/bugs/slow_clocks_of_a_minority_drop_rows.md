# slow_clocks_of_a_minority_drop_rows

Found by a model that tested 0.8.0. Three of seven clocks were a year behind. Rows with right dates were acknowledged as `ahead_of_clock`, and never stored.

- **Cause.** The node asked four others for the time, and took the first two answers.
- **Fix.** It takes the latest clock among a majority of the voters, or answers 503. The leader asks for all nodes and keeps the answer for a minute, since a device with a wrong date puts such rows in every batch.
- **Test.** `WrongClocks.AMinorityLeavesOutNoRow`.
