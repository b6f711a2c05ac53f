# recovery_of_fractions_skips_digest

Found by a model reading [upgraded_fractions_stop_recovery.md](upgraded_fractions_stop_recovery.md). Fractional cells whose sources and destinations were swapped passed a recovery's check. No run has recovered wrong cells in this way, since that takes a second bug.

- **Cause.** A replay adds fractions in another order, which changes their last bits, and so the digest. The check then fell back on the number of cells and their squares, which ignore the labels.
- **Fix.** Where counts may be fractions, each version has an *imprint*: the sum of each value times a weight that its labels hash to. It is linear, so rounding moves it little and a misplaced count much. A recovery whose digest differs must match it to a hundred-thousandth of the tensor's norm, with more slack where counts cancel.
- **Wrong guess.** We had thought that slabs and sealed files must carry it, which is a new format. One sum for each worker is enough. The digest shows when anything but a round has changed the store, and the worker then reads its cells in memory, and the extents that it has not seen.
- **Rejected.** Rounding on intake changes what queries give back. `cell_digest` is public, and is in every sealed file. Demanding the digest unless this recovery added fractions fails at a second recovery.
- **Cost.** Only with fractions, or batches from 0.3.0: one more record before each version, and that read after a move or an expiry. With fractions a recovery no longer leaves old periods for later. None of this was timed.
- **Left.** Whole counts that have summed past 2^52 in one cell still get the looser check.
- **Tests.** `WrongCells.AreFoundAmongFractions`, which fails with the comparison turned off, `WrongCells.AreNotSeenInFractionsThatAreReplayedSealedMovedAndExpired` and `Recovery.FractionsUnderOtherLabelsDoNotPass`.
