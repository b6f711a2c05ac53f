# verify_still_passes_memory_limit

Open. Found by a model testing the fixes. With a disk limit of 240 MB, `verify` is not refused, and takes a node to 313 MB of 300.

- **Cause.** The estimate of [the fix](disk_limit_takes_node_past_memory_limit.md) is too low.
- **Fix.** None has been tried.
- **Test.** `tests/known_issues/verify/verify_still_passes_memory_limit.py`, which is expected to fail.
