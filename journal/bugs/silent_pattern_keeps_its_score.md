# silent_pattern_keeps_its_score

Found by a model that tested 0.8.0. A pattern kept its score of 0.89 through 40 silent hours.

- **Cause.** Silence was measured from the newest pattern.
- **Fix.** It is measured from the newest closed hour. The list keeps that for each version, since the search's own progress would have changed the scores of a pinned one.
- **Test.** `List.EachVersionMeasuresSilenceFromItsOwnNewestPeriod`.
