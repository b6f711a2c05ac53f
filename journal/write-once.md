# Writing a sealed bin once

## The problem

Release 0.3.0 saved the whole tensor at every 7% of growth and at every expiry. That writes each cell about 14 times, and its profiles
showed 475 ns an entry on one node and 834 on nine. Nearly all of those cells lay in hours that had not changed.
We had [turned incremental checkpoints down](repair-by-checkpoint.md#whole-or-in-parts), because layers pile up under old placements and
each must be repaired. That holds for layers by *when they were written*. Layers by *time bin* do not pile up: a bin has one, and it expires.

## The design

A checkpoint replaces a region of position and time, where it used to replace a range of positions. The catalog holds the *periods*,
each saved whole, one *overlay* of all that changed in them since, and the model. [The last section](#a-save-in-060) has the steps.
These choices were made by reasoning, and the other side was not built:

| Choice | The other side | Why |
|---|---|---|
| One overlay, which repeats the last | A chain of them | Late rows touch every bin in every save. A chain is a checkpoint more each time, with a message between every two nodes, and needs merging |
| A period is saved whole once its overlays have cost as much as that would | A fixed share of change | One rule serves the open bin, which is whole in most saves, and a sealed one with 1% late rows, which waits for a hundred |
| Each checkpoint is recorded at once | One record for the save | A repair would hold the tensor twice. The price is that a replay must skip, by position and time, what a save that was cut short had already written |
| Changes are found by stamps that travel with the cells | The engine lists the bins that it touched | Tiles split, move and are rebuilt between saves, and a list on a node does not follow them |
| With negative counts all is saved whole | Overlays that delete | A cell that cancels leaves no trace once its bin is merged, and the mistake would show only in a recovery |
| Repair saves the weakened periods from memory | Rebuilding fragments | [As before](repair-by-checkpoint.md). Every object has a fragment on every node, so a lost disk still rewrites them all |

Garbage needed a new rule. The oldest era that the ledger accepts used to follow the oldest checkpoint, which now lives for hours. It now
passes just what a record drops. A record of an earlier release must keep the old rule, or replaying its log could admit other stripes than it did then.

## Our wrong guess: a saved cell is as small as a stored one

Cells take 4.1 bytes in memory, and we planned for that. The first run on nine nodes held 13.1 bytes a nonzero at rest, with no log. A tile's segment
carries its own labels, and one bin of one tile names 0.39 destinations a cell. Saving bins apart had multiplied the lists by eight.
For 35 of the 315 tiles of one hour of the billion-nonzero stream, 14 million cells, on one thread of a busy machine:

| Tiles that share a list of keys | Bytes a cell | ns a cell to encode |
|---|---|---|
| 1 | 6.23 | 38 |
| 1, and zstd over the segment | 5.37 | not timed |
| 5 | 4.46 | 37 |
| 35 | 3.71 | 31 |

Whoever adopts one tile must read its whole list. At 30 billion nonzeros on 32 nodes, we estimate that one list for each worker would make
every survivor read 800 MB of keys for 130 MB of cells. So a list serves about 16 million cells: a whole worker at a billion, and five tiles at the full load.

## What it comes to

Nine nodes of one thread and the load on one 8-core machine, at 500,000 entries/s, by `tidecp bench --url ... --window N`. Other stages changed
between the two runs too, and an entry of the log fell from 17 bytes to 15.

| Bytes of disk a nonzero | Written once (090cead), 100M | With shared keys (f3ad8cc), 200M |
|---|---|---|
| At rest | 13.1 | 8.4 |
| The peak of the steady state, across an expiry | 18.0 | 11.9 |
| The peak of the backlog that loads it, from 50M; 100M; 125M | 23.4; 17.9 | 19.5; 16.4; 15.8 |

The model is saved apart, and was 0.4 of the 8.4. Under a backlog the log is most of the excess: no checkpoint can replace entries that no version covers.

**The processor time missed its budget of 60 ns an entry.** In the second run saving was 2.3% of the servers' samples. That is about 240 ns an entry of
12,000, on a machine so overloaded that a cell took twice as long to write as above. A quarter of it was a search that is now gone. A cell was written
nearly four times, and the plan was two or three: the open bin goes whole in each of its three saves. The likely fourth is the store's last merge of a quiet bin, which
gives the whole base the stamp of its newest late row. Keeping rows that came after a save out of that merge is the next thing to try.

## Recovery

One node of six threads with 200 million nonzeros, killed by `bench/restart.py` when its log was longest. The benchmark went on sending 1.5M entries/s
from the same eight cores. Single runs, in seconds:

| | Election | Checkpoints | Log | Refresh | Readable |
|---|---|---|---|---|---|
| Written once | 1.7 | 14.1 | 2.7 | 10 | 28.6 |
| Three copies of the store adopt side by side | 1.3 | 5.9 | 2.7 | 17 | 26.7 |
| Shared keys, and later changes to the store and the refresh | 1.7 | 9.3 | 3.5 | 8 | 22.4 |

At first half the threads were idle between the steps of adopting. Now the time is all processor, about 140 ns a cell, since a store numbers its labels
in its own order and must sort the cells again. We did not find why the third run restored more slowly than the second. **The target of 15 s is missed under load.**

Two more changes were not timed alone. After a restart of all nodes each takes back its own tiles, which were dealt out anew with no knowledge of their loads.
And if the saved model is that of the latest version, as after a pause in the feed, there is no refresh. The idle save that gives this first came after any second
of quiet, and wrote the model five times in nine seconds. It now waits ten times as long as the last save took.

One of three nodes of two threads was killed by `bench/lost_node.py`, with 200 million nonzeros and 500,000 entries/s. Its tiles were back after 6.4 s:
2.2 to notice, 2.6 for 65 million cells from the checkpoints, and 1.6 for 209 MB of log. That is 160 ns of one thread a cell, against [280 before](lost-tiles.md)
on another machine. The worst freshness was 10.9 s, in a run that also held an expiry. **Both miss the target of 5 s** on those four threads. Extrapolated, and
not measured: eight survivors of eight cores would adopt a ninth of 3 billion cells in about a second.

[Rounds now resume before the sealed bins are back](arrears.md), and a restart needs no refresh.

## Not built

- **Replaying the log through the rounds,** to keep the saved model trusted. The gate would most likely close on 6% of growth that no refresh had seen.
- **Saving the dictionaries,** so that a node which restarts maps its own bins with no sort. That is the way to a restart at the speed of the disk.

## How it is checked

`checkpoint_plan_test.cc` runs the real store, plan, catalog and format through random late rows, backfills, splits, moves, expiry, damage, saves cut short
and restores, and compares the restored cells at every third step. It also stops the first save of an old catalog at points throughout. `saving_test.cc` crashes
simulated clusters in the middle of saves, and the random runs must reach overlays, sealed bins and broken saves. The check for garbage now looks inside the files.

## A save in 0.6.0

The tensor is saved when a large bin closes, or the log reaches a quarter of the saved size of up to eight periods. In a large cluster the limit is
192 MiB for each worker. The log of a bulk load or a lone node may be longer, but any log yields before the disks hold 16 bytes a cell. The time axis is divided into *periods*, each one large bin or some small ones. A save is a few *checkpoints*,
each recorded as soon as it is written (`engine/save/checkpoint_plan.cc`):

| Checkpoint | Written | Replaces |
|---|---|---|
| The model | When eight times its size has been logged, or the cluster is idle | The model before |
| A period, whole | When it has changed much, as the open bin does. A period that is much of the tensor goes in parts, by tile | That period's older checkpoints |
| A period, sealed | Once it is quiet, and has about 100,000 cells for each worker. Again if late rows or moves have left an eighth of it outside its workers' files. Never while a disk is short of room | The same |
| A *lasting* overlay | When a sealed period has many late rows, so that later saves need not repeat them | Older overlays, for that period |
| The *overlay* | Last, in every save. It has the cells of all other periods that changed since they were last saved | The overlay before, the log, and the periods that have expired |

So an old bin is written once, late rows cost only their own cells, and expiry writes nothing. An overlay cannot say that a cell has
vanished, so with negative counts a period that has changed is always saved whole.

A checkpoint that is not sealed is repaired by saving it again.
