# A feed that followed a load waited for a needless refresh

**Found** by a benchmark of unequal machines, whose feed got no version for 32 s after its preload. The cause is from reading the code, and the test shows it.

**Cause.** A version that falls due by a load's age may take the load's last batch. For 3 s after its refresh, any batch was taken for senders that had been turned away, and after that any eighth of a full admission. Its round then only stored cells, which calls for a full refresh.

**Fix.** The first holds only if somebody was turned away. The second needs a quarter of the load's rate too.

**Test.** `PaceTest.AFeedThatFollowsALoadsVersionAtOnceKeepsItsModel`.
