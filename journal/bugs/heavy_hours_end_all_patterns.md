# heavy_hours_end_all_patterns

Found by a model that tested the fixes in [patterns-from-cells](../patterns-from-cells.md). After a scan of 20,000 ports in a feed's first hour, or after a sensor with 99% of the cells had stopped, no pattern came any more. 0.8.0 had no such bug.

- **Cause.** A usual hour was measured on closed hours only. An hour with under a hundredth of that was passed over, so it never closed, and the measure never fell.
- **Fix.** The measure begins with the first three hours. Traffic of any weight, from ten cells an hour, closes hours once it has lasted for over 14 and has come in most hours since the closed ones.
- **Cost.** In a feed that is not dated now, a tiny sensor that is over 14 hours ahead can close real hours, whose rows then count as late. By its cells it looks like what is left when a large sensor stops.
- **Tests.** `tests/findings/test_patterns_after_heavy_hours.py` and `Detector.AFeedIsFollowedHoweverHeavyItsFirstHoursWere`.

**Later:** hours that stayed open were each judged against the closed ones alone, so a recurring fibre or a slow scan in quiet traffic showed up to 14 hours late. A search with several open hours now learns each for the next, in a small table of young fibres and a copy of the rates, and drops both at its end. `Detector.HoursThatStayOpenGiveThePatternsOfClosedOnes` and the case `weekend` show it.
