# small_replacement_passes_memory_limit

Found by a model testing the core. A machine with a limit of 80 MB replaced a large one, got no tiles, and peaked at 171 MB.

- **Cause.** `Copies` sent a member its shares of every readable version as soon as it had started, whether or not it was spared.
- **Fix.** A spared member is sent none. One with no tiles is sent them only after the attempt that follows its start, which says whether it is spared. The debt stands until the versions expire, so the member is not `up` while they have one copy. Pinned versions are left to the Keeper.
- **Cost.** Such a replacement is `repairing` until those versions expire. A restarted node with no tiles gets its copies one attempt later.
- **Test.** `test_a_small_replacement_is_not_sent_the_rows_of_a_large_one`. Its small node peaked at 77 MB without the fix, and at 35 with it.

**The test failed once,** on a machine with a load average of 60 to 125. The node peaked at 56.3 MB, against the test's 56. It got no tiles, and took its part of two saves of 36 MB, which may have waited in memory for a slow disk. That was not traced, and the test is unchanged.
