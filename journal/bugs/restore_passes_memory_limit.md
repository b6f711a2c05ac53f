# restore_passes_memory_limit

Found by a model that tested 0.8.0. A backup with 94 MB of cursors took the node that applied it to 219 MiB, whether its limit was 200 or 150.

- **A wrong guess.** The restore held the ledger in four forms at once. With at most two it still took 219, since those are large blocks, which spill.
- **Cause,** from samples of `/proc` every 2 ms. The memory had no file behind it, and came in the first second. A read of an object fetched all of its chunks at once, and chunks of 64 KiB cannot spill.
- **Fix.** Any read of an object goes in steps of 16 MiB, which end with a segment. The three nodes then peaked at 177 of 200 MiB, and at 113 of 120.
- **Cost.** A longer read waits for its slowest holder once a step. That was not measured.
- **Test.** `test_a_restore_of_many_cursors_keeps_within_the_limit`, with `--issues-at-scale`, which took 145 of 120 MiB before. With 60,000 cursors and one node it passed even then. The simulation of objects reads in steps of 5,000 bytes.
