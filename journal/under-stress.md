# Bad links, overload and a slow node

These runs were made before 0.4.0, and stood in the manual until then. The tests that made them still run on request.

Real processes ran on four cores of a machine that was busy with other work. Each row is one run unless it gives a range.

## Bad links

| Fault | Nodes | Episodes | Worst freshness in an episode |
|---|---|---|---|
| 10-50% packet loss at 4 nodes, the leader among them | 9 real | 23 | 5.0-11.0 s |
| 10, 25 or 50% at 4 nodes | 9 simulated | 600 | 2.3-12.8 s |
| 25% at 3 nodes, and a fourth dead | 9 simulated | 192 | 2.8-5.6 s, and the leader stays |
| 45% at 7 nodes, and 7 more dead | 29 simulated | 600 | 2.5-6.6 s, and the leader stays |
| 2% on every link | 9 simulated | 6,000 | 3.5-9.9 s |
| 8 nodes or a largest minority lose 3 links each, two eighths lose each other, or an eighth reaches only the leader | 128 simulated | 16 | 9.3-10.0 s |
| The same, in that order | 300 simulated | 16 | Up to 16, 21, 16 and 38 s |
| The same | 1,001 simulated | 10 | Up to 34, 31, 31 and 76 s |
| Every machine pauses for up to 1 s, about every 4 s | 128 simulated | 4 | 17-29 s, and no attempt is restarted |
| The same | 300 and 1,001 simulated | 6 | 25-32 s, and no attempt is restarted |

```sh
python3 -m pytest tests/failures/test_partitions.py -k soak -s --soak-seconds 240 --soak-episodes lossy_minority  # --soak-seed 2
TIDECP_EPISODES=400 build/simulation_test --gtest_filter='*AMinorityLoses*:*ASoundLeader*:*SlightLoss*'
TIDECP_EPISODES=4 TIDECP_NODES=128 build/simulation_test --gtest_filter='*Large*'
```

The simulated figures are for batches sent and read through sound nodes. Their tensors are tiny, so add the time of a recovery.
In some episodes on 300 and 1,001 nodes with few cuts, a worker that lost its link to the leader ended the attempt before it failed.

## Overload and a slow node

```sh
taskset -c 0-3 python3 -m pytest tests/failures/test_pressure.py -s --pressure-seconds 20
```

These figures are from before 0.4.0, when a batch did not wait for a place in the queue. The nodes share two cores at rank 32. Every promise but fit is checked on the record, the cells included.

| Three nodes | At their limit | Offered ten times that, open loop | Straight after, at a quarter |
|---|---|---|---|
| Entries/s offered | As accepted | 5,290,000 | 132,000 |
| Entries/s published | 529,000 | 478,000 | All |
| Refused with 429 and the cause | | 4,670 of 5,291 batches, p99 in 0.44 s | None |
| Worst freshness of the rest | | 16.5 s | 0.35 s |
| Reads | | All answered, p99 in 0.27 s | All answered |
| Worst staleness reported | | 8.8 s | 0.2 s |
| A node's peak memory, and its cells | 465 MB, 2.7M | 641 MB, 5.6M | |

The backlog was published 6 s after the flood ended. A node of up to two threads queues a million entries, whatever its speed. So in a slower run,
at 321,000 entries/s, 15 of 3,206 batches waited 20 s and got 503.

One of five nodes then runs for only 10 ms of every 100, under 109,000 entries/s. It lost its tiles once, and stayed out until
it was well.

| Seconds since it slowed | Before | 0-20 | 20-40 | 40-60 | 60-120 |
|---|---|---|---|---|---|
| Worst freshness | 2.3 s | 7.5 s | 3.1 s | 1.2 s | 0.4 s |

## A leader with cut links, on 261 nodes

With 87 nodes down, a leader whose machine also lost 10% of its packets published about every 15 s, and checkpoints failed until the fault ended.

## Cut links at 1,000 nodes

They cost one failed attempt, of about 25 s. The next kept its workers, or all but one. Leaving out a node that no detour reached took over a minute in all.
Cutting off the leader and 499 others of 1,001 simulated nodes delayed the next readable version by 18 s, in one run.
