# heavy_hours_end_all_patterns

Found by a model that tested the fixes in [patterns-from-cells](../patterns-from-cells.md). After a scan of 20,000 ports in a feed's first hour, or after a sensor with 99% of the cells had stopped, no pattern came any more. 0.8.0 had no such bug.

- **Cause.** A usual hour was measured on closed hours only. An hour with under a hundredth of that was passed over, so it never closed, and the measure never fell.
- **Fix.** The measure begins with the first three hours. Traffic of any weight, from ten cells an hour, closes hours once it has lasted for over 14 and has come in most hours since the closed ones.
- **Cost.** In a feed that is not dated now, a tiny sensor that is over 14 hours ahead can close real hours, whose rows then count as late. By its cells it looks like what is left when a large sensor stops.
- **Tests.** `tests/findings/test_patterns_after_heavy_hours.py` and `Detector.AFeedIsFollowedHoweverHeavyItsFirstHoursWere`.
- **Still open.** After traffic falls below a quarter, 14 hours stay open and are not learnt, so a recurring fibre shows that much later. Closing them sooner would bring back [sensor_ahead_blinds_patterns](sensor_ahead_blinds_patterns.md). Learning them on a copy of the memory should work, and was not tried. The case `weekend` is an expected failure.
