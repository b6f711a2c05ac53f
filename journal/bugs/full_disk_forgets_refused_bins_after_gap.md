# full_disk_forgets_refused_bins_after_gap

Found by a model testing the core. A feed went on at full strength after a gap of 40 hours, to a node with a full disk and a history of 60. Twelve whole hours expired nothing.

- **Cause.** The window crosses a gap first. Refused cells before its end were then forgotten, although the history still needed them. That saw only what the reserve had taken, and took it for a lighter feed.
- **Fix.** They count from `first_new_time`, as for [a longer window](full_disk_with_longer_window_takes_no_new_bin.md). A refused cell weighs no more than a stored one. In the finder's script, each hour after the first now expires one, and the history crosses at the eighth.
- **The same mistake twice more,** found by reading. Only 32 bins were counted, but a history needs an eighth of its length to cross. Now 2,048 are, in up to 4 MB. And all were forgotten once a freed block gave room, so the next block would have needed them again. Those that the window has passed now stay.
- **Left.** The counts are in memory. After a restart during the crossing, expiry pauses for as many bins as were forgotten.
- **Tests.** `test_refused_hours_after_a_gap_expire_old_ones`, which timed out without the fix, and `EnoughBinsCountForAYearOfHoursToCrossAGap`.

**In 0.8.0** a history no longer crosses a gap bin by bin ([two-clocks.md](../two-clocks.md)), so a restart has nothing to forget. `test_refused_hours_after_a_gap_expire_old_ones_on_the_operators_word` runs with and without one.
