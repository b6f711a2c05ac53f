# keyed_topic_counts_both_routers

Found by a model that tested 0.8.0. In a topic that was keyed by exporter, 300 calls through two routers counted 600, and a server was listed as a scanner.

- **Cause.** Each partition's reader knew only its own rows.
- **Fix.** [Each consumer also looks at the other partitions](../routers-in-different-partitions.md).
- **Test.** `tests/kafka/test_kafka_routers.py`.
