# upgrade_makes_daily_job_new

Found by a model that tested the fixes in [patterns-from-cells](../patterns-from-cells.md). With a window of 60 hours, the upgrade from 0.8.0 made an old daily job a new pattern.

- **Cause.** The search knew that hours had expired only if one on its record of judged hours was gone. 0.8.0 kept just 50 on that record, all inside such a window. So the window was judged again as if the feed began with it.
- **Fix.** With retention, a record of 50 hours or more also counts as having a past if stored hours precede it, or if the window is full.
- **Test.** `Detector.ADailyJobStaysUsualIfOnlyTheLastFiftyHoursAreOnRecord`.
