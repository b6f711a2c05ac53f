# restarted_bad_node_holds_up_versions

Found by a model testing the handling of bad links. One of three nodes was rightly left out, for broken connections or a hanging disk. Once it was restarted with the same fault, versions waited 15 to 46 s at every filing.

- **Cause.** A node that has booted since the attempt began counts as up, so every object waited for it. The workers stayed the same, so no new attempt ended that.
- **Fix.** The leader starts an attempt for such a node, if the others are a majority and all data is safe. Nor does it enlist such a standby. With the disk there were then 212 versions in 150 s, where there had been 30 in 130. With connections that break only at large packets there were 16 in 70 s, where there had been 8, and about 33 without the restart. We did not trace the rest.
- **Test.** `HalfBroken.ANodeThatRestartsWithItsFaultIsNotWrittenTo`.
- **Open.** The last standby of an upgrade, with those links, still delays filings: 9 versions in 70 s. It never works, so we think that it gets too few large packets to be found out. Writers of objects should stop waiting for a minority once an object is safe.
- **Test of the open case.** `LastStandby.DISABLED_HoldsUpNoFilingIfItsLargeMessagesAreLost` is expected to fail. The simulation cannot reset a connection by a packet's size, so it loses the standby's bulk messages of over 100 bytes. On six seeds the longest filing took 15.2 s, and at most 2 s with the standby stopped. It times filings because a version waits for one only if it also needs a refresh, which our best feed for that brought about on one seed of six.
