# final_413_for_batch_that_fits

**Found by:** a model testing the fixes to the clients

**How it showed:** In about half of the runs a batch got 413, and then 200.

**Cause:** The fix of [large_batch_starves_all_senders](large_batch_starves_all_senders.md) judged a nearly empty node by its room of the moment, which the upload itself takes from.

**Fix:** A 413 rests only on the limit, the rank and the membership. A batch within that bound is taken by a nearly empty cluster that has nothing else on its way, and the memory for it.

**Test:** `Room.ThePresentRoomDecidesNoFinalAnswer`. `test_a_large_batch_with_few_labels_is_taken` no longer sends a small batch first.

**Cost:** One batch may take at most 40% of an empty cluster's room, also where a large tensor would have let more in.
