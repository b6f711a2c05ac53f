# kafka_failures_are_quiet

**Found by:** a model reading the Kafka path against what brokers and collectors really do.

**How it showed:** A denied group, a protobuf of another kind, or `OAUTHBEARER` with no method sent nothing, ran on, and exited with 0.

**Cause:** Every error of librdkafka was a warning or a reason to wait, and a broken row was only counted. The cursor also passed broken messages, so a producer that changed its format lost all its rows for good.

**Fix:** The causes fall into four kinds.

| Kind | What the consumer does | Why not otherwise |
|---|---|---|
| The brokers deny a right or a setting of the group | Fails at once | No wait can mend it |
| A login or a TLS handshake fails | Fails if it has no share of the group, and otherwise warns | One broker that is starting, or a token server that is down, must not end a consumer that reads. If all brokers refuse it, its session lapses and it has no share |
| The brokers or the topic are not there | Waits for `--patience` at its start, and later for ever. If it is stopped meanwhile, it exits with 1 | Machines boot in any order, and pmacct makes its topic with its first message |
| Every row is broken | Fails once it has caught up and that has lasted 10 s. No cursor ends in a wholly broken message | To fail at the hundredth broken row would let one burst of junk block a partition for good. At the partition's end, the next good row unblocks it |

A topic of readable rows that are no connections, such as Zeek's DNS log, still ran on and exited with 0. It now fails after `--patience`, or when it is stopped. Ten seconds would not do, since Suricata writes a flow minutes after its other events. Empty messages are no rows, and pass as an empty topic does.

`OAUTHBEARER` with no source of tokens raises no error at all, so the settings are checked for it.

A foreign protobuf with a large number under tag 2 passed for a flow of goflow2 with no protocol, and was left out as having no ports. A flow must now have an address of 4 or 16 bytes, if only its exporter's.

sfacctd gives every sample a `timestamp_start` of zero, which is why the manual's settings refused all sFlow. They now ask for `timestamp_arrival` and `sampling_rate` too.

**Not tested:** a real broker, since neither Debian nor conda-forge had one. The tests' own broker got TLS, SASL's PLAIN and error codes instead.

**Tests:** `tests/kafka/test_kafka_failures.py`.
