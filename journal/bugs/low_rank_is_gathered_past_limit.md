# low_rank_is_gathered_past_limit

**Found by:** a model testing [the rule for gathering](first_batch_is_fitted_on_one_node_past_its_limit.md). 0.4.0 has it too.

**How it showed:** Five nodes of 300 MB took one batch of 320,000 cells with new labels, at rank 1 and with five modes. The root peaked at 441 MB.

**Cause:** A label was priced by the rank. But rows are padded to 16 floats, and a search sends at least 16 scouts.

**Fix:** It is priced by the rank or the number of scouts, whichever is more.

**Test:** `test_nor_is_one_of_rank_1_whose_rows_are_mostly_padding` in `tests/memory/test_shared_room.py`.

**Cost:** Below rank 32, and on raw counts below 64, fewer small tensors are gathered on nodes with little memory.
