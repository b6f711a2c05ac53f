# first_flush_after_restart_passes_memory_limit

Fixed. Found by a model testing the fixes. A generic tensor at rank 128 with 210,000 labels in its third mode took a node to 595 MB of 500 after a restart. 0.6.0 took about 400.

- **Cause.** The flush that [makes up for forgotten changes](K8.md) solves that mode whole, in five dense copies. With flows it is the ports, and takes at most about 85 MB.
- **Fix.** `Comparison::add` takes 4 MiB of rows at a time, in every mode. A slab of the first two had the same five copies, of 64 MiB each. The script then peaked at 402 MB, against 596.
- **Cost.** One more copy of each piece. Its time was not measured.
- **Test.** `test_the_first_flush_after_a_restart` in `tests/memory/test_memory_limit.py`, with `--issues-at-scale`. It took 602 MB without the fix.
