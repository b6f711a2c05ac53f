# restart_changes_pattern_ids

Found by a model that tested the fixes in [patterns-from-cells](../patterns-from-cells.md). A restart with no new rows ended 23 of 700 patterns of the scenario `hunt`, and listed their traffic under other ids. 0.8.0 lost none.

- **Cause.** Workers that had lost their memory voided the list and judged all hours again. One reading does not group the sightings exactly as the earlier searches did.
- **Fix.** Unless rows are late or the known-good list has changed, that reading only learns the hours that were judged, and their patterns stand.
- **Test.** `Detector.ARestartTakesNoPatternOfClosedHoursBack`.
- **What remains.** One of the 700 still goes. It reaches into the newest hour, which is judged again each time. Late rows still void the list, and can change ids in the same way.
