# Files of nine million labels

[On 63 machines](a-day-of-the-feed.md#63-machines), opening a lost node's files was most of a failover, and once no version came for 41 s after a save.

## What a file is at that size

We generated one node's share of hour 6 of `--seed 5303 --entries 146850300000 --hours 27`, in 137 tiles. It has 56.9M cells in 280 MB, and **9.25M destinations, whose keys take 35 MB.**
The hour on which [the format](sealed-files.md) was chosen had 664,000, and binding it took 18 ms. All later designs took that for nearly free.

An heir of two tiles names a few of those labels in a hundred. Yet it copied all keys twice, looked them up on one thread, and added the unknown ones to its dictionary, where they stayed as dead labels.
Late rows name three hours of this stream, and three times 1.5 s is the 4.6 s that the cluster showed.

## Binding

A program of a few lines used that file from the page cache, with four threads. The heir had 19M labels, and 60% of the file's among them, which is a guess. Each figure is the range of three runs on a busy machine, two of them in turn.

| Seconds | Before (c23b973b) | Now | What gained it |
|---|---|---|---|
| Two tiles, into memory | 1.2 to 2.2 | 0.12 to 0.14 | `read_in` reads the pages first, and binds only the labels that they name |
| The labels that this adds | 3.9M | 0.19M | The same |
| All of the file, with its labels known | 0.63 to 0.79 | 0.18 to 0.26 | Each part of the keys is decoded and looked up at once, on all threads |
| Half of the file, with 3.9M new labels | 1.7 to 2.4 | 0.9 to 1.2 | The same. New labels are still added on one thread, so that their indexes do not depend on timing |

**The network is now the bound.** Two tiles name a label in nearly every part of 512 keys, so they still read 41 MB for 3 MB of cells. That is 0.45 s at 90 MB/s. A thirtieth of a tile reads 8.7 MB, in place of 36.
The heir of half a node does that for each other file from which a move once brought that node a tile.

| Not built | Why |
|---|---|
| Ask a file's writer for just the wanted keys | It would send a few megabytes. But it helps only where the writer lives, and needs a new call |
| Have the heirs divide a lost file's keys among them, and answer each other | The same gain for the lost writer. Restoring would have to become collective |
| Keys for each tile | The format is frozen, and it [cost 1.4 bytes a cell](sealed-files.md#a-file-for-each-node-or-for-each-tile) |

After the zone's cut, the old hours began to be restored while the gate only waited for the rounds to catch up, and so beside the flush and the probe that took 10 s. They now wait for that probe. We did not time this by itself.

**Fetching a small file whole lost** (3498bac5, removed in the next commit). With 129 of 261 nodes cut off the files took 13 s, and we guessed that each tile's end pages were decoded from all survivors.
With 32 of 65 processes killed, the files took 1.75 s without it and 1.72 s with it, in one run each. So that case is still untraced.

## The stall of 41 s

The root's log has nothing between the end of the save and the start of the next, and the step between those swapped the files in. Its save had begun as the zone returned, so 42 nodes wrote the files, and a third of the tiles then went home.
For each of two hours, a returned node had to do this while all others waited:

- Bind the new file of each heir that had much of its share, with keys and pages from the network.
- Load its other tiles from the replaced files, one after another, at 14 to 21 ms each here.

**We did not reproduce the 41 s.** By the figures above, those steps come to about 10 s on this machine, before any fetch. Nine processes with the first 14M entries of each hour spent their time in full refreshes, and showed nothing about files.

| How the swap leaves the rounds' thread | Outcome |
|---|---|
| Bind in a job, and swap on the rounds' thread | Not built. The swap still looks up every late row since the save began, and loads the replaced files |
| Swap a snapshot, and apply all missed entries again, as a move does | Not built. It loses the open bin's merges and its table of counts, and holds a load's entries |
| **Swap a snapshot, and take only its old times** | Kept. A missed change already has its old count, so the live tile reads nothing |

Each tile's digest must stay the same. One that was cut or moved meanwhile is left, and up to two more swaps follow. On the file above, with 114,000 late rows during the job, the rounds' part takes **7 ms** and reads no byte.

## Why 35 GB were sealed again

A period is sealed again once the labels of further files come to an eighth of its cells. Here one further file is a sixth, so the loss of a zone made every hour due, and a save takes two.
The new files would have been scattered again by the zone's return. Now further files do not count while many nodes are away, and nothing is sealed again for its scatter while a node is being filled.

The heirs of a single node hold its cells in memory, and send them back so. The returned node now swaps its own files in after each step, and no step has over 200M cells. At 1.4 billion cells a node, we reckoned that the rounds would otherwise have waited for the first step. Neither was timed.

## A bug found by reading

A store that had shed all dead labels kept a binding with only some of a file's labels, and used it for any part of that file that came later. The test of that crashes without the fix. We never saw it in a cluster.

## A repair and a rolling restart

These are single runs of 78cb48b9 on five cores of a machine whose load was 45 to 110. They are far below a billion cells a node.

    bench/restart_times.py BINARY --nodes 3 --threads 1 --entries 180000000 --hours 14 --rate 20000 --rest 15 --repeats 1
    bench/repair_and_backup.py BINARY --nodes 5 --threads 1 --entries 160000000 --preload 70000000 --rate 100000

| | Cells a node | Seconds | Target |
|---|---|---|---|
| Each node in turn, from SIGTERM until it is up | 42M | 3.7, 9.3, 7.6 | 20 |
| All restart, until a fresh version | 42M | 3.4 | 30 |
| Worst freshness while 181 MB of two nodes' fragments are rebuilt | 11M | 0.45 | 5 |
| The same through a kill with a lost disk | 11M | 2.65 | 5 |
| The same during a backup | 10M | 0.19 | 5 |

## What still runs on the rounds' thread

Each of these follows the stored size. A job that holds the rounds for 1.5 s now says so in the log, and so does a late row of the last kind. A dictionary that grows does not.

- Shedding labels, once a third are dead, and growing the dictionary's table by half. Both are rare.
- Spreading a source that has many sealed cells, and waiting for a move that has fallen four full rounds behind.
- A late row for an hour that a recovery has not opened yet.

A restart of all nodes still opens every hour before its first version.
