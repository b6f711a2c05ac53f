# Sealing, restarts and moves

How the [sealed file](sealed-files.md) was wired into saves, recoveries and moves. It replaces [arrears](arrears.md).

## The problem

A cell that changed hands was decoded, renumbered and sorted, at about 200 ns. So a restart of all took 165 s at a billion cells a node, and a planned stop 102 to 161 s.
Arrears hid that for a single failure, but only for the bins that no late row named.

## One path, and not three

The plan had three mechanisms: a restart opens local files, an heir keeps arrears and reads from the fragments, and a move writes a small file of the tile.
We built one. Whoever needs sealed cells attaches the *committed* file, through a `CachedFile`, which reads from the local disk what that has and the rest from the coded object.
The other two were judged by reasoning, and not built.

| Option | Why not |
|---|---|
| Keep arrears | 1% of the rows are late, and each makes a round read its whole period. A file gives just the page |
| A small file for each move | It is written at 200 ns a cell, which is the cost that we wanted gone. No record vouches for it, so a restart could not use it |
| **Attach the committed file** | A store is whole from the first moment, so the digest is checked before the first version, and no reader of cells has a special case. Rot, a torn copy and an empty disk are all a miss |

The price is that an heir binds *all* labels of a file, also if it needs few of its cells. A label costs about as much memory as a cell, and more time in a pass.
A spread moves a sliver before nearly every round, and would soon have every worker bind every file. So slivers move with their cells and stay in memory: the line is half a cell for each label.
Once such cells, late rows and further files' labels come to an eighth of a period, or half of one worker's, it is sealed again. Those three figures were not tuned.

## A sealed period is a checkpoint

The plan had a record of its own. As a `Checkpoint` with files in place of receipts, it inherits regions, overlays, expiry and saves that are cut short. `SealedFile` is only a name.

**Our wrong guess was that an overlay could stay as it was.** It held new counts, and whoever adopts it looks up the old ones. With 1% of late rows that reads every page, so a recovery would still have followed the tensor.
Overlays now carry old counts. We first meant to guarantee that the adopter has the same file as the encoder. Slivers break that, and so does a record whose proposal timed out and commits during the next save.
So an overlay names the files under it, and its old counts are trusted only where those match. Using a stale file is then never wrong, and each worker can swap files in by itself, whenever it likes.

## The local copy

| Layout | Verdict |
|---|---|
| A sparse file, where a hole fails its checksum | Needs no table. But the quota, `du --apparent-size` and most copies count its whole length, and a joiner has a part of every node's file |
| A file for each chunk | Thousands of descriptors, or chunks far larger than a tile's 4 MB |
| **The writer's file as it is, and for others a table and slots** | The table is not trusted either: a wrong slot fails a checksum like any rot |

The file is verified by reading it back from the fragments, and its digest is compared with the store's, both before the record. A copy that rots while it is coded thus never becomes the truth.

## What the tests found

- A reader healed every part but the directory, which it reads before it has a way to ask again. One torn copy then stopped its node for good: 13 of the first 200 seeds.
- After a recovery every slab counts as busy for eight rounds. An idle cluster that had been upgraded from the real 0.5.0 saved once, sealed nothing, and never came back to it. A save now says that it met a busy period.
- Sealing a period again may give a worker the very same bytes. The open copy then kept the old object alive, which on a lone node is the rotten one. This was found by reading.
- Two mends were lost, though no cell was ever wrong. A damaged copy that was closed within a second forgot its damage. And rot in the table took one chunk of the directory away, so the read went to the origin and never checked the others.
  We first blamed the test for that and weakened it, which was wrong. A copy now stays open until it is mended, and a bad table has all its chunks fetched again.
- A shift in timing showed a race in the leader: it chose a replacement by the dead machine's last report.

## Planned stops

With files alone, a rolling restart at 94M cells a node took 48, 92 and 96 s a node, on a very busy machine. A smaller run's log showed three causes, none of them the sealed cells:

- Each change of workers loses the changes that wait, and so calls for a full refresh. The next stop then waited for that, up to its limit of 60 s. It now waits only if the refresh moves the window, or is halfway to closing the gate.
- A node emptied in eight steps, and each bound all labels of all files again. The steps now fall to two as the share in files rises.
- The next node began to drain only when the last had its own tiles back. Both now go in the same steps.

After those three a stop was still **twice as slow as 0.5.0's** at 16M cells a node: 29 to 39 s against 17 to 19 s, at a load of 200. We had taken binding for nearly free, from 18 ms for a local file of 46 cells a label. Two things made it dear:

- A step goes in up to 16 shipments, and each bound every file anew. Those bindings also stayed, and cost every later pass. A store now has one binding for a file, and a step attaches all its parts first.
- A reader fetched keys 512 at a time. For an heir each of those was a trip over the network, hundreds in a row for each file. It now reads a mode's keys at once.

## What it comes to

    bench/restart_times.py BINARY --nodes 3 --threads 1 --entries 100000000 --hours 8 --rate 20000 --rest 15 --repeats 1

Single runs of wall time on a shared machine of 32 cores, so only large differences mean anything. The first two ran in turn. The third had 180M entries in 14 hours.
The fourth had 400M in 24 hours and three threads a node, and is of the first code, before all five changes above. None of those five was timed alone.

| | 0.5.0 | Now | Now | The first code |
|---|---|---|---|---|
| Cells a node | 24M | 24M | 42M | 94M |
| The machine's load | 140 to 93 | 21 to 140 | 73 to 28 | 56 to 75 |
| All are killed, until a fresh version, s | 3.3 | **14.0** | 3.1 | 3.3 |
| Each node in turn, from SIGTERM until it is up, s | 12.8, 11.9, 11.2 | 6.5, 11.7, 11.1 | 4.9, 5.2, 5.0 | 48, 92, 96 |
| One is killed, until a fresh version, s | 2.2 | 1.7 | 1.0 | 3.1 |
| Disk, bytes a cell | 9.2 | 13.3 | 14.6 | 12.7 |
| Memory for cells and labels, bytes a cell | 4.89 | 2.35 | 1.71 | 1.18 |

Of the 14.6 bytes, 6.7 were coded files, 4.5 local copies, and 2.9 the log and the other checkpoints. One run at 47M cells had **18.4** just after its load, and we did not see of what.
A rolling restart leaves borrowed chunks for ten minutes, which was not measured.

**Nothing here was run at a billion.** At these sizes 0.5.0 is as quick, so the runs show only that the times no longer follow the tensor.

## What is left

- A restart of all then still needed a full refresh in two runs of six. [That has ended](gate-through-failures.md).
- In a large cluster's stream the open bin is [still saved whole](disk.md#left) several times before it is sealed once.
- What sealing costs a bulk load was not measured alone.
- Whoever borrows a stopping node's tiles copies their pages before the hand-over. Leaving that until a pass needs them would gain little, since each change of workers calls for such a pass.
- Nothing scrubs the local copies. Rot in one is found when it is read.

## Tiles that move during a sealing

After a rolling upgrade, the last node was still being refilled when the old hours were sealed. Half of its share arrived after the snapshot, and stayed in its memory: the cluster was idle, so no later save came.
A cluster now counts as quiet only once no host is being filled. Saves that a long log forces can still meet a move, and the next save then seals again.
