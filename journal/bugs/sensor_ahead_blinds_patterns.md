# sensor_ahead_blinds_patterns

Found by a model that tested 0.8.0. Twenty rows an hour from a sensor three hours ahead kept a flood from getting a pattern.

- **Cause.** As in [fast_clock_holds_patterns_back](fast_clock_holds_patterns_back.md).
- **Fix.** The same.
- **Test.** `Detector.ASensorWhoseClockIsAheadClosesNoHour`.
