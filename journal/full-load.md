# Thirty billion nonzeros on 64 cores

[The rehearsal](rehearsal.md) ended with "not yet": the load ran at 2M entries/s, and a node of 8 GB refused at two thirds of its share. This is the run itself.
[The manual](figures-of-0.4.0.md#separate-machines) has its commands and final figures. The machines are virtual, their speeds differ by up to twofold, and each figure is from one run.

To save time, the 32 machines had 4 cores and 16 GB, and loaded with all of that. Then each node was restarted on two of the processors, in a control group of 8 GiB.
The tunnels that carry the machines' traffic could still use the other two, which is kinder than a machine of two cores.

## The load: 42.6 billion entries in 54 minutes

That includes two restarts onto better builds. The rules that decide between a round, a save and a refresh failed one after another, as in the rehearsal.

| Build | Entries stored until then | M entries/s, with its saves | What held it back |
|---|---|---|---|
| The rehearsal's, on 2 cores | | 2 | A refresh for every eighth of growth |
| Saves run ahead of versions (1c2b3bd) | 3.2G | 9 to 12 | Rounds waited for saves of the open bin |
| A longer log, of a quarter of what is saved (aeb6d4a) | 10G | 9 to 10 | The same. It gained nothing, since little was saved yet |
| A log sized for the full window (433c7e0) | 42.6G | 22 to 26 | The slowest machine, in every round. About 50 of 128 cores were busy |

The last build also had faster routing and sending, from other work. Between saves the first ran at about 20M entries/s, so most of the gain is the log's.
Its last five minutes ran at 13M entries/s, since one of the two senders had finished.

### A refresh was the price of freeing the log

Only a version's share could be saved, and in a load a version needs a full refresh. The disks may hold 14 bytes a nonzero. Saved cells take nearly 10 with their coding, and an entry
in the log takes 31. So the log had to be freed at every eighth of growth, and a refresh came with it: about 30 of them from 1 to 30 billion, by calculation.

| Option | Outcome |
|---|---|
| Let the log fill half of the disk | About eight refreshes here, by calculation. But a small tensor would peak at over 30 bytes a nonzero |
| A cheap refresh that only opens the gate | Its version would break the promise of fit |
| **Save the rounds' share, whether or not it is a version** | Built. No stored layout changes: a checkpoint already names its last stripe |

The cost is in recovery. Survivors hold the latest version's share, and the log that would bring it forward is gone. So after a failure in a load, every node reads its tiles back.
There is also no published count and digest to compare them with, only the fragments' checksums. Before, the same failure replayed all of the log since the last version. We did not time the two side by side.

With the log out of the way, only time decides. Rounds get eight times as long as the last refresh took, scaled by the growth since, and at most three times the age that the load had then.
From 7.8 to 30.4 billion nonzeros there were two full refreshes, of 59 and 143 s, in 28 minutes.

### Then the saves were the price

While the open bin is most of the tensor, a save writes most of the tensor. At 4 billion nonzeros the whole bin, 18 GB, was written for every 600M entries, at 450 MB/s. Rounds were held for half of the time.
We first blamed the disks, and then the network. The disks were busy for a sixth of the time, and a recovery moved three times as many bytes a second. A writer codes 4 MB, and waits until all 32 nodes have synced it.

A bound in bytes a nonzero cannot be kept cheaply while the tensor is one bin. But with retention on, the disks were sized for a full window. So a load's bounds now count
the nonzeros that the window will hold, if its bins are like the largest so far, and at most eight times those stored. The busiest disk peaked at about 13 GB, which is 14 bytes for each of the final nonzeros.
Without retention a load still has the old bound, and so the lower rate.

### A restart that was done twice

At the second restart one node came up a second after the rest. The leader left it out as badly linked, and dealt every tile out anew. Each node then read the key lists of many writers: 160 GB for 35 GB of checkpoints.
Two minutes later the leader took the node back, and threw that recovery away, since a planned change waited only a minute for a busy attempt. It now waits a few seconds for a late node
when all have restarted, and its patience grows with the tensor (af42610).

### What is left

- After a restart in a load, rounds keep the model for two refreshes' time before they take it for a load again. That was two minutes at 6M entries/s.
- A load is only seen if an eighth of a full admission is in flight.
- The last version's cells stay in memory throughout, also where the load has merged them into new runs. With the saves' snapshots, a node peaked at 8.2 GB for a share of 3.7. **So this load would not have run unchanged in 8 GiB.**
  It would have been refused, and have published more often. We did not try it.

## The reserve, again

Three faults of the memory reserve showed only at this size, all on nodes whose tiles had just moved. Their peers needed 5.3 to 6.2 GB, and a node refuses at 7.65.

| Fault | It asked for | Change |
|---|---|---|
| A node that was being refilled learnt its rise from a small share, and doubled it | 7.7 GB, and the idle cluster refused | Such a rise is scaled less, or not at all (4a97e12) |
| Arriving tiles counted as a load, which no refresh has seen | 9.2 GB, for some seconds at a time | Only growth behind a closed gate counts (29b4f1f) |
| Reading checkpoints took 2 GB for key lists, which was kept as a refresh's rise | 7.5 GB, and rising with its cells | Only a recovery's refresh counts (d74a6fc) |

The third showed two minutes into the timed run. We stopped that run, mended it, and began again. Those 2 GB are still taken at a restart, by a node whose tiles were saved by many others.

## The runs before the hour's end

All ran at 1.5M entries/s with 400 readers, on a build half an hour older than the final one (84e9a6a), and passed the audit. The first also checked the digest of the whole load against the generators'.

| Run | Seconds | Freshness: p50, p99, worst | Busy cores | Bytes an entry |
|---|---|---|---|---|
| A machine is destroyed, and replaced 110 s later | 300 | 1.2, 8.7, 11.8 s | 14.9 | 272 |
| Its repair ends, and then calm | 600 | 1.1, 2.1, 4.1 s | 16.0 | 330 |
| Two nodes get SIGTERM in turn | 360 | 1.2, 4.5, 7.8 s | 22.5 | 455 |

- **Calm seconds take 7.5 cores and 50 bytes an entry.** The rest is saves, flushes and looks.
- **The lost machine** was noticed after 3 s. Its open bins and 3.3 GB of log took 6.0 s, and its other bins followed 7 s later. The log may be nearly twice as long.
  The replacement was `up` 3.6 minutes after it started. In that time the whole tensor was saved again.
- **A handover took 102 and 161 s**, and the longest gap between versions was 6.6 s. At that pace all 32 nodes would take over an hour. Six reads got an error reply, and we did not find out which.
- **A restart of all nodes took 3.5 minutes** until a new version: 130 s for the cells, the last 45 of them on the two slowest machines, and 74 s for a refresh. With the rows on the disks there was no refresh, and it took 165 s.
- The control groups peaked at 7.0 to 7.6 GB, where the nodes' resident memory peaked at 6.2. The rest was page cache and the kernel's.

## The hour's end

The final run (d74a6fc, less one change to the probes) began five seconds after a restart of all nodes, and was audited from the digest that the cluster had then. Earlier audits had checked all that came before, except the
163M entries of the run that we stopped. For those only the cell count was checked.

| | The rehearsal, 3 billion | 30 billion |
|---|---|---|
| Freshness: p50, p99, worst | 1.3, 6.8, 8.0 s | 1.1, 2.0, 2.6 s |
| Busy cores | 12.1 | 14.6 |
| Peak memory, bytes a nonzero | 11.8 | 6.5 |
| A full refresh | 15 to 50 s | 95 s after the restart, and 54 s at the expiry |

Flushes took 5 to 22 s, and no longer hold up a version. The run's 182 bytes an entry are mostly saves: every 4.5 minutes one writes 6 to 21 GB, of which the larger ones are the whole open bin.

A node whose tiles had been saved by many others peaked at 7.3 GB during that restart, 3 GB over its share. That is the nearest that any came to its limit.

In the next run we destroyed one machine, and found that another had been lost ten seconds before, for a cause that we do not know. The first recovery, with 4.8 GB of log, had not ended by then, and was done
again for both. The worst freshness was 27.5 s, and the audit passed. So one loss with a long log takes over 13 s, and the final build has no clean figure for a single machine.
