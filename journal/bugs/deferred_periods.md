# deferred_periods

Found by a model reviewing the tests that changed before 0.6.0. `GiveNoWrongAnswerThroughTwoFailures` no longer demanded that a version came out while old periods were deferred.

- **Cause.** A closed gate puts the restore first, which happened in 4 of 16 seeds.
- **Fix.** A case goes on to further seeds until one has the old order, and every seed on the way must pass all checks.
- **2ff67d8d** is tested by `Sealed.DeferredPeriodsCountOnceAfterASecondRecoveryRestoresThem`, which fails without its one line.
