# many_lasting_flows_count_again

**Found by:** the design of [forgotten connections](../forgotten-connections.md).

**How it showed:** Of 100 lasting UDP flows in logs that were sent one by one, 52 counted again in each.

**Cause:** Their records equal those of new flows, and a cursor has room for 48.

**Fix:** The others go on [the shelf](../forgotten-connections.md#the-shelf). Beyond 32,768 in one log, the next log fails and names the line.

**Cost:** An empty batch for every 58 such flows, at the end of a pipe or of a run's last file. A follower stores them too: when a file ends, when it is stopped, and every 30 s while the file grows.

**In Kafka** only 48 outlasted a consumer's restart, if the brokers had deleted the messages before its cursor. Their next records are now unsure (`LastingFlowsDoNotCountAgainOnceTheirMessagesAreGone` in `src/tools/kafka/stream_test.cc`).

**Tests:** `ManyLastingUdpFlowsCountOnceFileByFile` and the three below it in `src/tools/ingest/series_test.cc`.

**Fixed in 0.8.0.** Flows that no roster has are [unsure rows](../unsure-rows.md). `LastingFlowsDoNotCountAgainOnceTheirMessagesAreGone` and `FlowsThatTheRosterHasNoRoomForAreUnsure` show it.
