# slow_only_holder

Found by a model testing admission. Two of three nodes acknowledged batches. One lost its disk, and the other ran 2% of the time. No version came for 90 s, batches got 429, and queries 503. No release had this bug.

- **Cause.** The fix for [barred_holder_stops_versions](barred_holder_stops_versions.md) kept the slow node at work until the repair had ended. But the repair is a checkpoint, which needs a published version, and that waited for a refresh at the slow node's pace.
- **Fix.** That fix is undone, since the older bug costs only seconds in the same scene. In two runs the longest gap between acknowledgements was 5 and 7 s, against 85 s.
- **Test.** `Stalls.ASlowNodeLosesItsWorkThoughItAloneHoldsABatch`, which failed before.
