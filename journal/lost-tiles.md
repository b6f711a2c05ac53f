# Bringing back a lost node's tiles

These are the figures of releases up to 0.3.0. [Later ones](write-once.md#recovery) are with the checkpoints by time bin.

## The problem

A node that is destroyed must cost at most 30 s of freshness, with 120 to 235 million nonzeros on each node. Its tiles
come from the checkpoints and from the whole log after them, so the worst moment is just before the tensor is saved.
`bench/lost_node.py` kills a node then, while `tidecp bench --url` runs.

## Where the time goes

Single runs on four cores of a busy machine. A kill is noticed after 2.1 to 2.5 s.

| Nodes | Nonzeros on each | Log | Checkpoints | Replay | Replay, processor time a byte |
|---|---|---|---|---|---|
| 3 | 120M | 481 MB | 8.3 s | 3.5 s | at most 29 ns |
| 9 | 12M | 157 MB | 0.4 s | 0.7 s | at most 18 ns |
| 64, small stripes, no checkpoint yet | 0.13M | 161 MB | | 1.1 s | at most 27 ns |

A cell from a checkpoint takes about 280 ns of one core, with a flat profile. That part shrinks as the cluster grows,
since all survivors share one node's cells. The replay does not: each worker reads its part of the whole log. So:

- **The log is bounded for each worker**, at 192 MiB, where a quarter of the checkpoints would be up to 440 MB. Our first
  rule applied that to small clusters too. There it only wrote more checkpoints, because the lost node's own cells take longer.
- **A step of the replay reads up to eight rounds' worth.** Each step waits for the slowest of all readers.
- **Reads are spread over all holders.** They went to the k lowest ids, which need no decoding but are under half of the
  nodes. This one is by reasoning: loopback cannot show it.

An estimate for 200 nodes of two cores, not a measurement: 4 s to notice, 1 s for the checkpoints, 3 to 5 s of processor
and 2 s of a gigabit link for the replay. It assumes that the log is in the page cache. Two things can break it. In a bulk load
the log outruns the checkpoints, and we saw 874 MB on one node. And a new attempt starts a running refresh again.

## Standby copies, or checkpoints alone

We built standby copies (4daf875, removed in d5be81d). Every tile is also in a second worker's memory, which applies the
same entries. The two stores share dictionaries, so taking a tile over copies nothing. Both sides started from the same folder.

| | 9 nodes, 100M, 250k/s: checkpoints | standby | 3 nodes, 350M, 400k/s: checkpoints | standby |
|---|---|---|---|---|
| Worst freshness through the kill | 3.7 s | 3.3 s | 17.0 s | 4.0 s |
| Before it: memory, bytes a nonzero | 28.4 | 34.5 | 12.9 | 19.6 |
| Busy cores, less the background | 1.9 | 2.7 | 1.8 | 2.0 |
| Traffic, bytes an entry | 136 | 185 | not comparable | |

On 3 nodes only one side was saving the tensor meanwhile, which hides the traffic of rounds.

Standby copies win clearly where few nodes share a large loss. But they take 6 more bytes for each nonzero, and memory decides
how many machines a tensor needs. They are also slow to make: in an earlier run 19 tiles still had none 110 s after a restart,
the copying held p50 freshness at 1.5 s, and the kill cost 12.1 s. And they replace nothing, since a minority can take both
copies. So we keep the checkpoints alone.

## Not built

- **Incremental checkpoints.** A short layer names nearly as many keys as cells, so by our estimate it is little smaller than
  the log, and layers need merging and repair.
- **Filtering stripes before decoding them.** Decoding takes 50 ns an entry, under a second of a worker's 192 MiB.
- **Resuming rounds before the old cells are back.** It gives up the check of the digest before the first round.
- **Skipping the refresh after a restart of all nodes.** The checkpoints' model may be 7% of growth behind, and a sweep is due
  by 6%. On one node of four cores with 273M nonzeros, a restart took 31 to 44 s, of which the refresh was about a third.
