# Four billion nonzeros on 1,000 nodes

## The question

[Four rehearsals](rehearsal-on-1000-nodes.md) had never got as far as a steady feed. **How fresh is a feed on 1,000 nodes, where does its time go, and what does the cut of 499 cost?**
The rig was 125 machines of 4 virtual cores and 16 GB, with eight nodes each, TLS and three zones. Their hosts took 11% of the median machine's time, and up to 59%. The nodes were those of 737b44ec, and it is one run, of 373 core-hours.

**It held 4.0 to 4.2 billion nonzeros, and not 30.** At the rehearsal's rate the full load would have outlasted our hour, so we planned `--window 6G --seed 270114`. Refreshes then took so long that we ended it after five of its eight hours. The first feed crossed an hour's end, but no bin expired, and no feed held a refresh.

| | It took | Target | The limit | How the limit was counted |
|---|---|---|---|---|
| Loading 5.66G entries, until published | 23 min, of which refreshes 13 | | 1 min | 120 bytes an entry, over 125 links of 100 MB/s |
| A refresh at 3.0 to 4.0G cells | 135 to 177 s, and one was lost after 236 | | 15 s | Seven sweeps of about 25 GB over those links |
| Freshness at 200,000 entries/s, the target's ratio, with 400 readers | p50 4.0 s, **p99 6.4 s**, worst 7.5 s | 3 s | 0.1 s | About 100 hops of 1 ms |
| A read in that feed | p50 131 ms, **p99 496 ms** | 300 ms | 6 ms | Six hops |
| Balance | 1.035 stored, and 1.18 in a round, where chance gives 1.16 | 1.10, 1.25 | | |
| Freshness at 1.5M entries/s, for 90 s | p50 11.6 s, **p99 18.1 s**, with 600 refusals | 3 s | | |
| A round's bytes | 402 MB for 0.46M entries, and 1,388 MB for 5.6M | | | |
| The leader and 498 others are cut off: until a version | **74 s** | 20 s | | |

Both feeds passed their audits. They kept 55 and 76 cores busy. Stored cells stayed even, but the busiest node did 5.5 and 8.4 times the mean of the background work.

## Phases

The columns are as in [the table for 48 machines](where-the-time-goes.md#phases).

| Phase | Runs | Half done, ms | 90% | The last | Computing | Sending | Disk | Waiting for other nodes | Own work of the busiest and the median node, ms |
|---|---|---|---|---|---|---|---|---|---|
| **The first feed:** delivery | 104 | 188 | 219 | 457 | 0% | 0% | 0% | 86% | 157, 0 |
| Apply | 104 | 4 | 41 | 324 | 10% | 0% | 0% | 0% | 202, 2 |
| The model's step | 104 | 1,810 | 1,843 | 2,095 | 1% | 0% | 0% | 97% | 478, 15 |
| A check, beside the rounds | 10 | 3,024 | 3,064 | 3,320 | 2% | 0% | 0% | 97% | 902, 46 |
| A flush | 2 | 5,525 | 5,547 | 5,784 | 2% | 0% | 0% | 97% | 1,830, 90 |
| **At 1.5M/s:** delivery | 26 | 332 | 418 | 780 | 1% | 0% | 0% | 80% | 303, 1 |
| The model's step | 26 | 2,093 | 2,128 | 2,410 | 2% | 0% | 0% | 96% | 647, 29 |
| **The load:** delivery | 120 | 1,608 | 1,791 | 2,512 | 2% | 0% | 0% | 89% | 1,222, 4 |
| Apply | 120 | 37 | 233 | 964 | 16% | 0% | 0% | 0% | 372, 31 |
| A save | 26 | 14,495 | 14,548 | 14,894 | 2% | 0% | 0% | 98% | 2,056, 251 |
| A refresh | 5 | 151,775 | 151,811 | 152,017 | 10% | 0% | 0% | 90% | 63,100, 12,536 |

**The nodes wait, and they wait for the slowest machine.** Machines were idle for 64% of the first feed. The model's step is 1.8 s of a round's 2.1, although the median node works for 15 ms of it, and twelve times the entries make it only a sixth longer.
Even *apply*, which is 4 ms of work and no messages, ends 320 ms later on the last node. The two nodes that were most often last in the model's step, 42 and 44, shared a machine that lost 54% of its time to its host. The step has many exchanges in a row, and each waits for such a node.

**What stands in the way** is therefore the lockstep. More cores would not help, and nor would fewer bytes. A round would have to make fewer exchanges, or the nodes that answer late would have to lose their places as relays. On dedicated machines the tail may be far shorter, which we could not try.

## What gave way

- **A version of the load took three refreshes and 11 minutes.** After the first, 5M more entries were let in, and their check failed. During the second a message was lost, though no node had failed, and that ended the attempt. We suspect a change of detour: the last was 29 s before. All tiles were rebuilt in 12 s, and the third refresh published.
- **A core's lead was mostly not collected.** In those refreshes cores led by 1.2 to 2.3 allowances, and their lifts gained 0 to 0.8. On 48 machines one led by 1.4 and gained 0. Either the core overrates something, such as a proxy's many destinations, or the lift fails to reach a better model. **The second would break the 2%, and no refit has been run at this size.**
- **Of the cut's 74 s,** 7 went to the election, 3 to the new attempt and 61 to rebuilding. Files and the changes of open bins took 57 s of that, and 137M entries were replayed from the log.
- **The 501 that were left did not keep up.** They took about half of the feed, and then less. Their save, which must code everything anew, was begun five times in seven minutes. Each of four attempts ended with the verdict that a message between two live nodes was lost, and neither logged a broken connection.
  We suspect that the save's traffic delays a parcel on a detour for longer than the 22 s that [we allow it](congestion.md). Only parcels of up to 16 KiB are sent again. Receipts for chunks would mend this, and the load's lost refresh too.
  Half of the benchmark's URLs were also cut off, and 3,990 of its attempts failed, which slowed the feed further.
- **We then healed the cut.** The backlog was published 45 s later, with a worst freshness of 351 s, and the cells were even again after 105 s. The run passed its audit, so no batch was lost or counted twice.
