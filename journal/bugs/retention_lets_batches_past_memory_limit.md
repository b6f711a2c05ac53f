# retention_lets_batches_past_memory_limit

**Found by:** a model testing the stored cells

**How it showed:** A node with a limit of 500 MB took 25 batches of 400,000 flows, one for each hour, and reached 1,172
MB.

**Cause:** The reserve took the first batch of each new bin whatever its size, and whatever the cause of the refusal.

**Fix:** It takes only what fits the memory that a node does not plan with, and only if the refusal is for lack of room.

**Test:** `test_a_new_bin_does_not_take_a_node_past_its_memory` in `tests/model/test_publishing.py`.

**Cost:** "A batch a bin" holds only for batches that fit. The two promises could not both be kept for any size, and the
window of a full cluster also moves by the clock.
