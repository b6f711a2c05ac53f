# fast_clock_holds_patterns_back

Found by a model that tested 0.8.0. With one device five hours ahead, a sweep had no pattern two hours later.

- **Cause.** The device's hours closed each other, so all real rows were late.
- **Fix.** An hour is measured against a usual closed one, and not against its neighbour. See [patterns-from-cells.md](../patterns-from-cells.md).
- **Test.** `Detector.ASensorWhoseClockIsAheadClosesNoHour`.
