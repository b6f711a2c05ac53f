# copy_takes_half_of_originals_topic

**Found by:** a model testing the connectors

**Showed:** A copy and its original each got half of a topic's partitions.

**Cause:** The consumer group was named by the first id.

**Fix:** It is named by the newest. Nodes name their lineage in each reply to a sender, and a running consumer changes its group when it sees a new id.

**Cost:** The group's name changes at each resume, which matters to a broker's access rules and to graphs of the lag. The offsets are in the cluster, and stay.

**Test:** `test_a_copy_and_its_original_each_read_a_whole_topic` in `tests/backup/test_lineage.py`
