# minority_cut_stalls_versions

**Partly open.** Found by a model measuring 0.6.0. Versions stopped for 18 to 127 s after a minority was cut off. See journal/promises.md and journal/failover.md.

**Explained, and still open.** In the run of 127 s, the one node with some data was barred: [barred_holder_stops_versions](barred_holder_stops_versions.md).

**Tried on one machine,** once each:

| Run | Outcome |
|---|---|
| The bulk soak with seed 23, before that fix | The worst freshness was 19.6 s. The seed no longer reaches `wiped_behind_a_cut`. Most rebuilds took under a second, and the first version up to 6.5 s more when lost rows called for a full refresh. |
| The simulation, with sealed hours. The leader and a largest minority are cut off. | Versions were back after 1.6 s on 9 nodes, 4.0 s on 65 and 5.0 s on 261. On 65 and 261, all but 0.3 s was the election and the wait for silent nodes. A later gap of 13.9 s on 261 was not traced: the two senders may both have waited at nodes that were cut off. |
| 65 processes with 40 million entries | The machine was too busy to reach the fault in 280 s. |

So no wait in the protocol explains the rest. The simulation has tiny files, and cannot test the suspicion that each small read is decoded from over a hundred holders. That needs many machines.

**Since [pulses](../pulses.md),** nine processes publish again within 2 s of losing a zone. In two of seven such runs the worst freshness was still over 10 s, [which was the sender's doing](../false-alarms.md#a-zones-twelve-seconds) and is fixed.

**Test.** `test_the_loss_of_a_zone_holds_up_versions_for_15_seconds_at_most`, in `tests/test_known_issues.py`, with `--issues-at-scale`.
