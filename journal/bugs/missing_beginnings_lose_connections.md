# missing_beginnings_lose_connections

**Found by:** a model testing the clients, as a lead. The model that took it up showed it in a test.

**How it showed:** An ASA's log lacked one `Built` line in thirty, and its files were sent one by one. 45 of 3,589 connections never counted, with exit 0. SRX, NSEL and flows with TCP flags lost as many or more, and so did a connection that was idle at its feed's start.

**Cause:** A record from the middle of a connection was always left to an earlier log.

**Fix:** [The roster](../roster.md) tells whether one has counted it.

**Still open:** The guess stands where the roster is not whole: after a follower or a Kafka consumer, and beyond 100,000 open connections in a day (`DISABLED_AConnectionThatIsIdleWhileAFollowerRunsCounts`).

**Tests:** `src/tools/ingest/roster_test.cc`, and `AConnectionThatIsIdleAtTheFeedsStartCounts` in `series_test.cc`.

**Seen since,** by a model's fuzzer, on builds before and after the roster. A FortiGate that logs starts for only some policies lost 12 and 19 of 600 sessions. After a missing firewall log, 19 to 31 of 600 were lost.

**Second fix.** There were five causes, and the last two counted twice:

| Case | Before | Change |
|---|---|---|
| A missing log of flows, or of an ASA | 307 of 3,007 lost | The roster is trusted across the gap. The shelf tells the log, if it comes after all |
| Flows after a feed's first day | All with no start lost | They are named on every day |
| A FortiGate's end with `duration=0` and no start | 30 of 1,200 lost | A zero no longer passes for no duration |
| A session that spans two gaps | 16 of 3,600 twice | An end is looked up in the roster, whenever it began |
| A late log of a firewall with few starts | 45 of 1,800 twice | Each end that began before its log, and counts, is shelved |

**Wrong guess:** that the shelf was ready for the first change. 15 connections then counted twice, since a late log did not look its bare keep-alives up there.

**Cost:** A connection that began in a late log counts in the later log's hour, and an ASA's takes its direction from its ports. It counts twice if the two logs are sent at one moment, or beyond the shelf's 32,768. Flows take up to 658 cursors on every day.

**Also open:** The fuzzer's other FortiGate sessions, up to 25 of 600, had only interim reports in the logs that were sent (`DISABLED_ASessionCountsIfItsEndIsInAMissingLog`). To count those would move every long session from its end to its first report, which a partly sent log may have passed already. That was not built, and nor was a roster for followers.
