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

## The second fix was undone

A model testing it found six cases that the build before it gets right. All but the last send logs in the order 0, 2, 1, 3.

| Case | Result |
|---|---|
| Two connections on one pair of ports in the late log, the second lasting | 50 of 100 lost |
| A last ACK or RST in the log after the late one | 50 count as 100 |
| 50,000 lasting flows that begin in the late log | They count as 67,232, with exit 0 |
| As many sessions of an ASA | The same, with exit 1 |
| An ASA's calls from port 3000 to 8443 | All 50 are turned round |
| Logs in order, and a connection that is idle for nine days | 20 count as 40 |

The fix also had to weaken the test that a connection counts in its first hour. It mended feeds that lack a log, and harmed feeds whose logs all arrive, so all five changes were undone. cd6cf4c2, b95bd16b and b1385dc7 have the code. The FortiGate's two changes may be sound by themselves, which was not tested.

**Tests,** expected to fail: those in `roster_test.cc` that begin with `DISABLED_`.

The same model found two older cases, which have no test yet. After a missing or late hourly log of flows, lasting connections count twice, since `leads_up_to` allows only 30 minutes. And if an ASA's logs 1 and 3 are sent in one run after 0 and 2, sessions from log 2 into 3 count twice.

**Fixed in 0.8.0.** Such a record is stored as one of the [unsure rows](../unsure-rows.md), and a FortiGate's report too. `duration=0` is a duration again. The tests that were expected to fail now pass, and `kafka/promise_test.cc` draws feeds with missing and late logs.
