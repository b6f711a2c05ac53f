# monitor_stays_a_host_scan

**Found by:** a model testing findings as an analyst.

**How it showed:** A monitor that polled a block every ten minutes stayed a host scan.

**Cause:** Only a mean of over 8 flows a cell told a monitor of a block.

**Fix:** A fibre on a monitoring port that is steady for 12 bins at 4 flows or more is no probe. Slower monitors stay listed on purpose.

**Test:** `Survey.TakesHalfADayOfPollsForAMonitorButNotARepeatedScan`.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
