# window_stays_behind_after_expire

Found by a model that tested 0.8.0. 40 s after `expire`, the window had 8 bins and the history 36, in place of 2 and 30.

- **Cause.** The traffic was weighed before the heavy bins went, and no further check followed.
- **Fix.** A check that moves the history's end calls for another. So does a batch that brings an earlier bin, whose wait used to begin only with some later check.
- **Test.** `test_the_window_catches_up_once_heavy_bins_have_gone`.
