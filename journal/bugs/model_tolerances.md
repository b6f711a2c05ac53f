# model_tolerances

Found by a model reviewing the tests that changed before 0.6.0. Two tests of the model had become looser.

- **The first version after a failure** was tested with no scans, since a scan can close the gate, and a refresh needs every file. `Sealed.ThatHoldsWhileScansGoOn` has the old bound with the scans going on, in one of six seeds at least.
- **A flush beside rounds** could differ by 0.02 from one before them, where 0.01 was allowed. At 0.01 the test failed, with 0.015 on one member and 0.018 on three. It has that bound again, and passes.

**Cause of the second.** The rounds *after* a flush were the wrong side. As a bin fills, each round takes a shortfall off the rows that it steps. A restless row that a round did not pull at lost that round's share until the next flush.
One source's entry stayed at -0.2568 for three rounds, where one round of the same changes and the flush both gave -0.2762.

**Fix.** A quick round steps all restless rows of a mode that it solves, if a member has no more of them than it has labels in the round, or 256 (`can_step_all_active` in `src/cp/update/step.cc`).
With more they lose the shortfall as before, since a round's cost must follow its batch.

**What failed.** Aligning in every round changed nothing, since each round's move is below the tolerance. Stepping every named row shrank the settled ones of the sample, and gave 0.018.
Stepping every *active* row moved settled rows too, since only a flush that aligns sorts those out. Two tests showed that, and `OpenBin::is_sorted` now tells.

**Cost.** Rounds took 0.77 us an entry for 0.74 on `many-campaigns` 301, in one run each on a busy machine, before `is_sorted` narrowed the rule. A version may change up to that many more rows.

**Test.** `AFlushBesideRoundsGivesWhatOneBeforeThemDoes`.
