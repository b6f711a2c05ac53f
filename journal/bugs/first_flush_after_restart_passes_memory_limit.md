# first_flush_after_restart_passes_memory_limit

Open. Found by a model testing the fixes. A generic tensor at rank 128 with 210,000 labels in its third mode took a node to 595 MB of 500 after a restart. 0.6.0 took about 400.

- **Cause.** The flush that [makes up for forgotten changes](K8.md) solves that mode whole, in five dense copies. With flows it is the ports, and takes at most about 85 MB.
- **Fix.** None has been tried. The lagging rows were the worse bug, so that flush stays.
- **Test.** `tests/known_issues/rows/first_flush_after_restart_passes_memory_limit.py`, which is expected to fail.
