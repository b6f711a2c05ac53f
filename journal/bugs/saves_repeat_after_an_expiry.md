# Saves repeated for ever after an expiry

**Found** by the simulation's seed 232, once a change of the rounds had shifted its timing.

**How it showed.** A node lost its disk, and never counted as up again. The root saved 31,000 times in 600 s.

**Cause.** A lasting overlay of all times would be taken for the end of a save, so it leaves out the very last time. An earlier overlay of the newest period includes that time. Once an expiry had left that period alone, no new overlay replaced all of the earlier one. If it was damaged or degraded, the catalog needed a repair for ever.

**Fix.** A lone period with such an overlay is written whole, once.

**Test.** `CheckpointPlan.ADamagedChainIsReplacedAfterAllEarlierBinsHaveExpired`.
