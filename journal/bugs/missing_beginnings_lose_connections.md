# missing_beginnings_lose_connections

**Found by:** a model testing the clients, as a lead. The model that took it up showed it in a test.

**How it showed:** An ASA's log lacked one `Built` line in thirty, and its files were sent one by one. 45 of 3,589 connections never counted, with exit 0. SRX, NSEL and flows with TCP flags lost as many or more, and so did a connection that was idle at its feed's start.

**Cause:** A record from the middle of a connection was always left to an earlier log.

**Fix:** [The roster](../roster.md) tells whether one has counted it.

**Still open:** The guess stands where the roster is not whole: after a follower or a Kafka consumer, and beyond 100,000 open connections in a day (`DISABLED_AConnectionThatIsIdleWhileAFollowerRunsCounts`).

**Tests:** `src/tools/ingest/roster_test.cc`, and `AConnectionThatIsIdleAtTheFeedsStartCounts` in `series_test.cc`.

**Seen since,** by a model's fuzzer, on builds before and after the roster, and not traced. A FortiGate that logs starts for only some policies lost 12 and 19 of 600 sessions. After a missing firewall log, 19 to 31 of 600 were lost.
