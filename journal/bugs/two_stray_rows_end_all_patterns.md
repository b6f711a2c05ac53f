# two_stray_rows_end_all_patterns

Found by a model that tested 0.8.0. Two rows dated ten years ahead removed every pattern for good.

- **Cause.** One stray hour closed the other, and all that was 48 hours older was dropped.
- **Fix.** Only real traffic closes an hour, and a search that had been led ahead starts again. See [patterns-from-cells.md](../patterns-from-cells.md).
- **Test.** `Detector.MisdatedHoursEndNoPattern` and `Detector.ASearchThatStraysHadLedAheadComesBack`.
