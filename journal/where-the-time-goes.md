# Where the time goes

## The question

One machine runs an hour of the stream in half a minute, on a hundredth of the tensor. So its profile cannot say what a version waits for at full size, or whether the search on a core holds there.
**With 30 billion nonzeros, 1.5M entries/s and 400 readers, which phases make up a batch's freshness, are the machines busy or waiting in them, and who is last? What gives way first under more load?**
48 machines are about the fewest of their kind whose disks hold that tensor.

## The first try never loaded

The machines had 4 virtual cores and 16 GB each, in three zones, with TLS. Their hosts took 0 to 56% of their processor time away, and 12% of the median one's. Three machines of 8 cores sent `--window 30G --seed 270110` as fast as it was accepted. The build was 55b51144 with a timeline.

**In 190 s the cluster took 86M entries and made 14 rounds.** 0.6.0 loaded such a cluster at 50M a second. So we ended the run, after 18 core-hours.

| Phase | Runs | Half done, ms | 90% | The last | Computing | Waiting for other nodes | The busiest node's own work, and the median one's, ms |
|---|---|---|---|---|---|---|---|
| A refresh | 13 | 13,804 | 13,813 | 13,833 | 7% | 92% | 8,843 and 887 |
| A check | 17 | 1,772 | 1,785 | 1,797 | 5% | 93% | 350 and 99 |
| A round's model step | 14 | 817 | 829 | 841 | 11% | 87% | 258 and 84 |

- **The machines waited for one.** The root searched the core on one thread, and did ten times the median node's work. It was also the leader, and had a third of its time taken by its host.
- **Its search made it look slow.** After 50 s it was left out for keeping all others waiting, which ended the refresh. It came back 40 s later, which ended another.
- **The backlog was not seen.** Senders had 90M entries in flight, but each refresh made the queues refuse them, and the next admission was small. That is [the second state](pace.md), which one machine shows only under a paced feed.
