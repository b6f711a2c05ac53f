# late_rows_change_pattern_ids

**Found by** reading the code, and then shown with `pattern_study`, changed to judge all hours again after its last search.

**How it showed:** with no new cell at all, 17 of 1,229 ids went, and their traffic was listed under other ids. In 15 of those cases that id had been another pattern's. A second reading moved 9 more.

**Cause:** patterns that are judged again get their ids back by likeness, one after another. One that shared a source or a host with another could take that one's id, which then took a third's. The patterns of open hours pass through the same step in every search.

**Fix:** a pattern that is found with the same first hour and labels gets its id first. Only the rest go by likeness.

**Test:** `Detector.ALateRowChangesNoOtherPatternsId`, which failed before.

**Left:** once hours have expired, a new reading begins at another hour. With a window of 80 hours, 60 of 1,920 patterns then went, as the manual allows.
