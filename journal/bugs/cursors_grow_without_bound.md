# cursors_grow_without_bound

**Still open.** With no retention, cursors are never deleted, and in time fill every node's memory.

**Reproduced** by a model writing tests of the open bugs. A node of 80 MB with one cell and no retention got new logs with cursors of 1,000 bytes. At about 13,300 logs it refused batches for lack of memory, for all of the 10 s that the test waits. The snapshot's lock was not tested.

**Test,** expected to fail: `test_cursors_do_not_fill_a_node` in `tests/known_issues/test_unbudgeted_memory.py`.

**Since then** cursors are priced, so `tidecp_needed_memory_bytes` shows them coming (`test_cursors_count_as_needed_memory`). They still grow.

**What a fix needs,** from reading only. None may be deleted while its rows are stored, or a resent log would count twice. So they must leave memory, and spilling the pages of `PackedMap` is not enough: a snapshot is one string as it is made, kept, sent and read. Pages would have to become objects that a snapshot only names. Compressing pages would pass the test, whose cursors repeat one letter, and would bound nothing.
