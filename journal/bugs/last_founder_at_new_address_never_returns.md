# last_founder_at_new_address_never_returns

**Found by:** a model testing the operator's tools

**How it showed:** Two of three founders had been replaced. The third restarted at a new address, called only the dead founders, and stayed down. 0.4.0 came back.

**Cause:** Its `--peers` shared no address with its log, which is also how a move of the whole cluster looks. So the list overrode the log. With `--moved` left in the flags, it always did.

**Fix:** The folder notes the list with which it has caught up, less its own entry (`peers-CHECKSUM-INDEX`). If a witness shows that this is the very folder, that list tells of no move.

**Test:** `test_the_last_founder_returns_at_a_new_address` in `tests/backup/test_copies.py`.

**Cost:** One empty file in each folder.

**Not chosen:** To trust the note after a reboot too. A clone of whole disks at the founders' former addresses has the same folder and flags, and would call its original.
Such a founder counts as a copy, and needs a running member in its `--peers` or `--join`.
