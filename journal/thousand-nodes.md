# Towards a thousand nodes

No separate machines could be had, so every run here is processes on one machine with 32 cores. That
tests the protocol, its message counts and its bytes. It says little about time, since 1,000 nodes
had a thirtieth of a core each.

## A thread for each request

Tasks are threads, and each incoming call was a task. That was simple, and fine up to 128 nodes. At
256, the first checkpoint brought every node a fragment from every other at once. The machine ran
out of process ids, and 130 nodes died. Separate machines would have hidden this, at the price of a
thousand threads on each.

Calls now queue by kind, with four tasks for most kinds (b210fba). Fragments are served all together
by one task, so those that queue up share a sync. That replaced the fragment store's own group
commit, and a node under load runs about 25 threads.

## A checkpoint connects everyone

Rounds use the grid, so a node talks to about 60 peers. A checkpoint is coded over all nodes and
written by all, so it opens N x N connections. Two of our rules ignored that.

- The least log worth a checkpoint was 32 MB at any size, which 1.5M entries/s fill in under 2 s. It
  is now 4 MB for each node.
- An idle cluster saved even a short log. At 1,000 nodes that opened a million connections, took
  the machine from 43 to 122 GB, and stalled the read barriers, so the benchmark's closing check
  failed. In that state, silencing 499 nodes brought no acknowledgement within 170 s. Idle
  checkpoints now stop at 32 nodes.

So no checkpoint has completed on 1,000 real processes. On separate machines each would hold 2,000
sockets for it, which is ordinary, but that is an argument and not a measurement.

## What 1,000 processes showed

The first run (35bcd08) loaded 100M entries at 666,000 a second, and was then offered 1.5M a second.
It carried 351,000 with all 32 cores busy, so its freshness of 71 s measures the overload.

- Stored cells were balanced to 1.04.
- Arriving entries were not: 7.7. Each of the four rounds held more than a whole hour of the stream,
  whose heavy sources change, and tiles are cut only between rounds. A source's first round lands on
  one node however long that round is. Cutting tiles from a sample of the admitted stripes, before
  they are routed, would fix that. It is not built.
- All traffic was 1,400 bytes an entry. Every round closed the gate, since each added a tenth to so
  small a tensor, and a refresh's R x R sums cost the same however few cells a node has.

The second run (f22a4e3) held 13.6M nonzeros, and then silenced the leader and 498 others. A batch was
acknowledged after 16.7 s and published after 28.0 s, with every cell intact. Of that, the election
took about 6 s, and 10 s were the new leader waiting to be sure who was silent. Rebuilding 37,620
tiles and solving the lost rows again took the rest.

## Lost tiles: checkpoints alone, or standby copies

We built only the first. It met the targets that we could run, as the figures in
`docs/performance.md` show, and a standby copy doubles the memory that is the product's main cost.
Whether it meets 30 s at 30 billion nonzeros is open. The estimate is that each of 200 nodes would
decode up to 260 MB of log, and adopt one of the lost tiles.

## Still growing with N

- The leader sends every record to every node. A checkpoint's record, and the first version's, are
  over 100 KB each. Relaying them by the teams' tree would lift that.
- A read waits for a barrier, and those are 0.25 s apart at 1,000 nodes.
- A grid exchange sends 62 messages a node even when all are empty.
