# Sixteen bytes of disk, and when to save

## The problem

A cell of the window should take at most 16 bytes of disk with all redundancy, also in a bulk load. `bench/disk.py` samples the nodes' folders four times a second.
With nine nodes and 252M cells in 24 hours, a load peaked at 23.9. The rule that held a load back left out the local copies and the delivered entries, and it spared clusters of under nine nodes and logs of under 384 MB a worker.

A run on nine machines, at 375M cells an hour, showed two more faults. The first hour was saved whole ten times before it was sealed. And every save repeated the late rows of all sealed hours, which came to 850 MB.

## What a cell costs

| Part | Bytes |
|---|---|
| A sealed cell on nine nodes | 2.8 times its file: 11.2 where a file has 42M cells, and 13.9 where it has 1.2M |
| An entry in the log | 15, times 1.8 for the code, and 15 more as it was delivered. That is 60 for a cell, so an hour of log is 2.5 bytes for each cell of a day |

## The rules now

- A save starts when a large bin has gone quiet. The next bin is still small then, so a cell is written once.
- The log's *room* is what 15.5 bytes a cell leave beside the checkpoints and their copies, and at least a tenth of those. A load counts the cells that a full window will have. It saves at half of the room, and waits at all of it.
- Once the open bin has 60% of the last one's cells, a stream's log may be 1.7 times as long, to reach the bin's end. A lone node's may be as long as its checkpoints, up to 600 MiB.
- Many late rows of a sealed period get a *lasting* overlay. Later saves write only what has changed since. Sealing the period again would cost 40 times the bytes, and a chain of overlays would slow each recovery. Neither was built.
- Sealing keeps an eighth of the used disk free, and not a quarter. With 20 bytes a cell it would have stopped near the end of a load, by our arithmetic.

## Measured

`bench/disk.py BINARY --entries 360000000`, one run each, at machine loads of 10 to 50:

| Bytes a cell | Before (a9c20b3c) | The first form of these rules (e26cff41) |
|---|---|---|
| The load's peak | 23.9 | 17.8 |
| Of that: sealed files; log, open bin and deliveries; the model's log and the control log | 12.6; 10.1; 1.2 | 13.8; 3.0; 1.0 |
| The next hour's peak, with up to 26 hours not yet freed | 18.4 | 18.7 |
| The load's seconds | 111 | 187 |

**At this size 16 is missed,** since the thin files and the fixed logs take 15 by themselves. The same rules should meet it with large files, but this benchmark was not run there.

The second run also saved 47 times, against 19. Its backlog kept ending for a moment, and the stream's short log then applied. Saves now sit out a lull of 10 s. We did not repeat the run after that, so how much of the 187 s remains is not known.

## What the tests found

- With several overlays, one read could hold segments of two checkpoints, and a joint object's table was taken for the other's. The checksums passed, and the recovery's digest caught it in 5 seeds of the simulation.
- A save that sealed while a node was handing over its tiles made the heirs fetch its new file. Nothing is sealed while a worker stops.

## Left

- A large cluster still saves its open bin whole for every 192 MiB of log a worker, which is some ten times an hour at the full feed. [A chain](chained-saves.md) has since replaced that.
- A worker's own file could be its fragment, which would take 2.8 down to 1.8.
