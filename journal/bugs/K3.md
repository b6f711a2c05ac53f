# K3

**Found by:** the design of the rule of agreement. The manual lists it as a limit.

**How it shows:** A snapshot of one node that includes its memory, or disk snapshots of more than f nodes, can lose
acknowledged batches.

**Still open.** The nodes that act cannot tell such a run from one in which they must go on. [Which rollbacks can be
seen](../unseen-rollbacks.md) has the pairs of runs, and the remedies that we considered.

**Test:** `NO_WITNESS` in `tests/test_spec.py` is the snapshot with memory, and finds the lost record.
`tests/test_second_history.py`, `test_a_snapshot_with_memory_loses_nothing`. It is expected to fail.
