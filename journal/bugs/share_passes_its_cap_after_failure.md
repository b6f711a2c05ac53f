# share_passes_its_cap_after_failure

Found by a model that tested shares by speed. Two of five nodes were slowed during a load, and two fast ones were then killed. The last fast node got 1.56 to 1.67 times an even share, where the manual allows 1.5.

- **Cause.** The cap was applied when weights were chosen. A recovery scales the weights over the survivors, and only new batches bring new weights.
- **Fix.** `Weights::shares`, which every planner uses, moves all parts towards even until none is over the cap.
- **Test.** `Weights.NoSurvivorOfFastNodesGetsMoreThanTheMostShare`.
- **Not shown.** A cluster's room is planned for even survivors, so a nearly full one may refuse batches sooner after such a failure.
