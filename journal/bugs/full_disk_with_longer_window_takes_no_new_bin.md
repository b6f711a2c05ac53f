# full_disk_with_longer_window_takes_no_new_bin

Found by a model testing the core. A node with a full disk was restarted with a window of 30 hours in place of 2, and had no room to take any back. Twelve new hours then got 429, and nothing expired.

- **Cause.** The reserve and the count of refused cells took a bin for new only after the window's start plus its wished length, which lay 28 hours after the traffic. Filing early for lack of memory leaves the same state.
- **Fix.** `first_new_time` is the earlier of the window's end and the history's, and both go by it. The bar for expiry is as it was. In the finder's script, each new hour is now taken and expires one.
- **Not as proposed.** The finder would have used that time in every case. After a gap it lies before the window, where the reserve forgets what it has taken, so late rows would have come in without bound. There the reserve keeps to the window's end.
- **Test.** `test_a_window_that_found_no_disk_to_widen_takes_new_hours`, which got 429 without the fix.
