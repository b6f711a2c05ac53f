# full_survey_may_not_end

Found by a model that ran the feed on 63 machines. No full survey was seen to end, and one of beacons took 1,889 s.

**Causes,** from reading the code:

1. No deep survey started while the feed counted as a backlog, however long that lasted.
2. Each attempt began the rest anew, so a failure or a restart in every 15 minutes put the survey off for ever.
3. Beside large rounds, a survey's helper threads take only idle time, and a heavy feed may leave none.

**Fix.** Workers remember across attempts when the last full survey ended. One starts after twice its rest or 15 minutes, whichever is less, and in a backlog after 15 minutes, but never before its rest. A deep survey that has run for a minute is hurried, as a refresh is behind a closed gate.

**Cost.** A long bulk load pays for a full survey every 15 minutes. That was not measured.

**Not shown.** The run on 63 machines could not be repeated, and one node that was fed for 75 s never showed the bug. The third cause needs a machine that no other program uses, and has no test. A survey still waits while lost files are copied.

**Tests.** `AFeedThatStaysABacklogIsSurveyed` and `FrequentAttemptsDoNotPutOffAFullSurveyForEver`, which both fail without the fix.

## At the full size of a node

On 12 machines with 660M cells each, full surveys ended after 306 s beside a load's last refresh, and after 198 s beside a feed of 1.5M entries/s. In the first, ten nodes waited for 63 to 92% of that time, and two computed three times as long as the median.

**A fourth cause.** The largest proxy has too many nominees, so its fibres are dealt out by block, in turns that fit the memory. Each turn read and joined all of its cells, and kept a part. The turns grow with the cells, so the time grew with their square. A profile of the feed showed that loop.

**Fix.** A turn selects its hosts by their labels, so other cells cost one decoded column. `survey_bench 6000000000 8 2 16`, with 400 MB for surveys and so 25 turns, took 38 processor seconds against 174, side by side and once each. With five turns the old code had taken 55 to 59.

A survey of beacons there spent half of its time in two ordered maps, for each fibre that it read. One is now a hash table by label, and the other is skipped for callers of no site. That was not timed by itself.

A full survey now also [waits for a load's last refresh, and then runs to its end](../reading-a-cell-once.md#in-a-load).
