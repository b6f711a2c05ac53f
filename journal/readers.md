# Readers

## The tail on one busy node

With 400 readers and an exporter at 1.5M entries/s on 8 cores, the readers' p99 was 53-109 ms against a target of 50, and the
median was 1 ms. A temporary build timed each part of each request, and each hold of the node's lock over 5 ms. It ran at 47M
nonzeros on a shared machine, so the table ranks causes and no more.

| Part of a request | p99, ms | Cause | Remedy |
|---|---|---|---|
| The node's lock | 5-8, worst 85 | Parts of a checkpoint were encoded and decoded under it, for up to 58 ms | Those copies release the lock |
| The barrier | 9-11 | The leader sent itself two messages: six threads woke in turn, each behind busy cores | It hands them over directly |
| A row | 14 | The same, with four threads | A share that the node holds is read in place |
| Top labels | 28 | The first reader of a version ranks its new layers, of up to 650,000 rows | A first pass 40 deep, not 256, and on fewer threads |

Ranking was expected to be bound by the scan. On 8 threads half of it was selection, since each thread filled 32 lists of 256: 600,000
random rows took 22 ms of processor time, against 12 on one thread. At depth 40 one thread takes 9 ms. It remains the largest part of
the tail. Keeping each block's largest magnitude for each component would remove it, but every round would pay for that, read or not.
That was not built.

`tidecp bench --nodes 1 --server-cpus 0-7 --preload 100M --rate 1.5M --seconds 25 --readers 400 --exporter`

| Code | Machine | Readers' p99, ms |
|---|---|---|
| 0.1.0 | Idle | 53, 109 |
| 1ae4ba5: the lock and the exporter | Idle | 30, 32, 52 |
| 0943e35: all of the above | Shared | 24 |

Whether readers cost under 10% of freshness is not settled by these runs. At 1ae4ba5 its p99 was 6.4, 9.0 and 23.0 s without them, and
8.3, 13.4 and 14.8 s with them. Waits at the gate decided both.

## The exporter

It took about half a core to a whole one. A cheaper export would not help, because a client that exports in a loop just gets more
exports. It already ran at background priority, but that is the refresh's priority too, the rows' holders served its pages at full
priority, and a slow thread that takes the node's lock delays everyone. The idle scheduling class would make the last worse.

So an export now runs at normal priority, and rests four times as long as it has worked whenever a background thread has run
meanwhile. That bounds it to a fifth of a core during a refresh, paces the holders too, and costs nothing on an idle node. The price
is that an export beside a refresh takes up to five times as long.

## Busy links

On 16 machines with links of about 70 MB/s, the readers' p99 was 1.3 s. Their calls shared a connection with round messages and stripes
of several megabytes. They now have a lane of their own. The control lane was not used, because deep lists of labels can be megabytes too.

It was reproduced with 6 nodes in a network namespace, where `tc` gave each node 5 MB/s of input behind a 30 ms queue. The command was
`tidecp bench --nodes 6 --threads 1 --preload 3M --entries 20M --rate 200k --seconds 30 --readers 400`, on a shared machine.

| Reads go | Runs | p99, ms | Worst, ms |
|---|---|---|---|
| On the round lane | 4 | 374-721 | 758-1,703 |
| **On their own** | 4 | 218-246 | 283-336 |
| On their own, and all components' labels at once | 2 | 217-220 | 290-305 |

The last showed no gain, and was dropped. What remains fits the link's own queue, which a read meets on each of about six hops: four
for the barrier, and two for the rows. `allow_stale` skips the first four.

## Many nodes

Three reads need an answer from every node. Each was cheap for one reader, and quadratic for readers on all nodes.

| Read | Before | Now |
|---|---|---|
| Top labels | A merger for each version and component, chosen by hash. At rank 32 that is 64N messages a version, and ever new connections | One fixed merger, over about sqrt(N) fixed groups. Up to 16 labels deep it merges all components at once, in 2N messages |
| The time factor, which findings and the console read | Each node asked all nodes | The merger asks, once for each version |
| `/v1/cluster`, which the console polls | Each node asked all nodes, every 3 s at 1,000 | One node asks, and the others copy its answers |

In the simulation, 400 readers spread over the nodes each read one component's labels and a short factor of one version. That takes
2,134 messages on 128 nodes and 5,662 on 1,000. When a merger is silent, its backup is asked, and does the same work.

Two costs remain. A confirmed read waits for the leader's next barrier, and those are 0.25 ms a node apart: on 128 processes the median
read took 52 ms. A lease would avoid that, but would rest the order of versions on clocks. And the merger sends each node that computes
findings 256 labels of every component, an estimated 0.4 MB a version, so hundreds of consoles on different nodes would load it.
