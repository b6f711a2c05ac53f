# cut_off_consumer_keeps_partitions

**Found by:** a model testing the clients.

**How it showed:** A consumer that reached the brokers but not the cluster kept its partitions for good, beside a sound one.

**Cause:** It stayed in the group however long it waited.

**Fix:** When a request has failed and no node answers a look-up, it leaves the group until one does. Its threads go on trying, so an outage of the whole cluster costs no reading again.

**Cost:** The partitions move only after a request has used up its 20 s. An outage of the cluster causes two rebalances.

**Test:** `test_a_consumer_that_cannot_reach_the_cluster_leaves_its_partitions_until_it_can` in `tests/kafka/test_kafka_gaps.py`.
