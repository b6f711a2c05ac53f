# one_slow_clock_ends_the_wait_at_a_gap

Found by a model that tested 0.8.0. One of three clocks was two days behind, and ten old hours were loaded while another node was down. When it was back, a batch from beyond a gap deleted all ten.

- **Cause.** Of two workers' clocks the earlier was taken. That is cautious for judging an age, but it also dated the bins' arrival, for good.
- **Fix.** A check has an early and a late time, between which the true one lies if no more than a minority of the voters are wrong. Arrivals go by the late one, and ages by the early one. So a fast clock, while other nodes are down, makes bins wait longer at a gap, which `expire` ends. Moving such dates back [was a mistake](boot_with_slow_clock_ends_the_wait_at_a_gap.md).
- **Test.** `WrongClocks.OneOfTwoWorkersDoesNotEndTheWaitAtAGap` and `Retention.NoOneClockMovesTheWindowOrStopsIt`.
