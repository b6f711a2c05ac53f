# boot_with_slow_clock_ends_the_wait_at_a_gap

Found by a model that tested the fix. A lone node that booted with its clock behind deleted the hours that waited at a gap, once the clock was right again. No release had this: it came with the fix for [a minority's clocks](one_slow_clock_ends_the_wait_at_a_gap.md).

- **Cause.** That fix moved back any date of arrival that seemed to lie in the future, so that a fast clock would hold nothing. With all clocks behind, every date seemed so.
- **Fix.** A date is never moved back. Only a restore's bins, which have none, get one.
- **Test.** `WrongClocks.ThatAreAllBehindForAWhileDoNotEndTheWaitAtAGap`.
