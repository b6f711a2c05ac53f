# Loading billions of entries

## The problem

The plan for 30 billion nonzeros was the ordinary path, driven by a generator on every node. The first trial on 16
machines of two cores showed what that would cost. The rate began at 1.6M entries/s and had fallen to 0.9M by 200
million nonzeros, with two thirds of the cores idle. Every version waited for a full refresh: 54 versions, 54 refreshes.

A full refresh falls due at every 2 to 6% of growth. That suits a stream, where 6% of a large tensor is half an hour.
In a load it means that each cell is reread 20 to 50 times, for versions that nobody reads. Extrapolated, the load
alone would have taken over 600 core-hours.

## Options

| Option | Outcome |
|---|---|
| A flag for bulk loads, with no versions until the end | Not as the cure. The same backlog follows any outage, and nobody would set the flag then. It came back [later](#on-200-machines-the-network-decides). |
| Refresh less often, and publish in between | Rejected on paper. Those versions would break the fit promise. |
| **Admit more to the pending version while the gate is closed** | Built. [Admission](admission.md) had rejected it, because it can starve publishing. |

The rule is about time. While admissions are at least half full, a refresh that took T is followed by 2T without one.
So refreshes take a third of the time at most, and staleness under overload is about three refreshes and not one. It
cannot starve, because no more is asked for until a version has followed the last refresh. The pending entries are also
bounded, by a quarter of the stored nonzeros. That was half at first, which took the disk's peak past 30 bytes a nonzero.
A refresh of under a second is never put off.

We feared a cycle, where one stall builds a backlog that puts off the next refresh, which stalls again. With arrival
rate a, round rate r and refresh time T, the growth over one such cycle is T a r / (r - a). The old schedule kept up
only if that same quantity was below the growth between sweeps. So the rule adds no new way to fall behind.

## What each step gave

All on the same 16 machines, whose speeds differ by up to twofold. Each row is one run.

| Step | Stream | Seconds to 240M nonzeros | Best 20 s, M entries/s |
|---|---|---|---|
| As it was (f8ccfd9) | 4G entries | 350 (to 233M) | 1.6 |
| Rounds run ahead (25d04d0) | 48G | stopped at 110M, after 120 | 1.9 |
| They also skip the model (ea0a34d) | 48G | 165 | 7.7 |

The larger stream is the harder one, since it has twelve times the hosts.

The second step disappointed, and a timer on each phase said why. A round of 500,000 entries a node took 2.4 s. Only
0.6 s of that got entries to their cells. The rest exchanged, solved and staged rows that the coming refresh would solve
again. Once a full refresh is certain, a round now only applies its entries, and marks the model as a mere warm start,
as a recovery does. Such a round takes 1.0 s, of which the network's 70 MB/s a node is the largest part.

## On 200 machines the network decides

From 16 machines we expected 50M entries/s on 200, and about 25 minutes. The first six minutes (8cfe6ea) averaged 4.5M.
The processors were three quarters idle, and no node lagged. These machines' traffic goes through tunnels that use their
own cores, and with every node talking to every other it levelled off at 15 to 30 MB/s a node.

So bytes were the cost. An entry needs about 31 for the coded log and 14 to reach its tile. A refresh at every third of
growth sent more than that in rows, and the checkpoint after each version as much again. No schedule that also keeps
readers' versions a few refreshes old could avoid those, so this is a choice for the operator: `--bulk-load` publishes
only when the tensor has tripled, and skips the model's rounds at once.

| On 200 machines | M entries/s | Bytes an entry |
|---|---|---|
| Without the flag, refreshes included, to 1.1 billion nonzeros | 4.5 | about 340 |
| With it, between refreshes | 35 to 49 | 50 to 60 |
| The same, while a checkpoint is written | 23 to 31 | 110 to 140 |

[The figures of 0.3.0](figures-of-0.3.0.md) have the whole load.

### One busy node threw away a minute

Those six minutes included a restart of the attempt. The leader left out one healthy node, and all that was unpublished
was done again; a minute later the node was taken back, and it was done a third time. With ten minutes between versions,
one such event in four minutes would have meant no progress at all.

The log did not say why, so now it does. There were two candidates, and we mended both without knowing which it was.

- Of 3,026 packets that one node had resent, 2,985 were reported back as duplicates: a busy peer had only answered late.
  Those no longer count as loss.
- The limit on silence was 3.6 s, whatever a restart would cost. It now grows by a second for each million entries that
  a worker would have to repeat, up to 30 s more.

## Wrong guesses

- The rule first asked for wholly full admissions, and never fired. Sixteen generators together kept 6.4M entries in
  flight, and a full version was 8M. Half is now enough, and each generator keeps more in flight.
- We expected a restart to be unaffected. But a restart under load ran eight refreshes in a row, for 120 s: each round
  of the backlog closed the gate again. A refresh that must open the gate now starts from all that is admitted.

## A load in 0.6.0

A load needs no flag. When batches keep arriving faster than they are published, the cluster puts off its refreshes, and rounds only store cells.
That begins once the backlog amounts to a quarter of the tensor, or has lasted a minute and two refreshes' time.
A stream that the cluster has been keeping up with is no load until it is two minutes behind. Versions come as usual while it catches up.

- Every promise holds. Acknowledged batches are durable, and readers get the last version with its true staleness.
- Refreshes take about a ninth of the time. The wait for a version is at most three times as long as the load had lasted before it, or 30 s if
  the load is eight times the tensor.
  While refreshes take under 2 s, or old bins wait to expire, one also comes whenever the tensor has grown by half.
- Checkpoints go on between versions, and free the log. With retention on, the log may use the room that the full window will need.
- Keep more than 250,000 entries in flight for each thread of the cluster. With fewer, the leader may pace the load as a stream.
- After a node's failure, all nodes go back to the last checkpoint.
- The last version's refresh starts 1 to 10 s after the load ends.
