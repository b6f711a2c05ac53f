# scan_of_new_targets_is_routine

**Found by:** a tester of 0.8.0's answers.

**How it showed:** with a window and no history, a sweep of 1,016 pairs of host and port that were never tried scored 0.17 as routine, and 60 wholly new ports 0.07.

**Cause:** the book compared a scan's hosts and its ports each by themselves, and asked for no overlap.

**Fix:** three quarters of the labels must be known, as a history already asked. A scan with several victims or ports also remembers its *blocks*, each a victim or port with 256 adjacent labels, even after they expire. One that is dense in an unknown block is new. The history's inquiry uses the same blocks, so it now also sees ports that moved from one victim to another.

**Test:** `Routines.NoneHasTargetsThatItsSourceNeverTried` in `src/findings/scenes/exceptions_test.cc`.

The stored `targets` could not stand in for the blocks. They lose what expires, and they name the neighbours of a swept network, so two adjacent networks could have swapped their ports unseen. To store blocks for every scan took a usual one from under 160 bytes to 252 and 286. So those of a scan with one victim or port are worked out from its labels.

**Open:** scattered hosts that move from one of a source's ports to another fill no block, so that scan stays routine.
