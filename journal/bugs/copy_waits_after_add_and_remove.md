# copy_waits_after_add_and_remove

**Found by:** a model testing the fixes to agreement

**Open.** `tidecp up` on a copied DIR waits for ever, once a node has joined and the last founder has been removed.

**Cause:** `identify()` takes a `--peers` list that is as long as the members for theirs, so the joiner gets the removed founder's address.

0.4.0 has it too.
