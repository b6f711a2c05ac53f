# Writing through a long outage

## The problem

With one of three nodes down, 0.5.0 refused every batch after 85 s of a load. It skipped any save that would put over 1 GiB on a node, and then capped the log at 2 GiB.

Both rules date from when a save wrote the whole tensor, which at a bare majority means a whole copy on each node. But a save has since come to write only what changed, and that is smaller than the log which it frees.
So skipping it used more disk, and not less.

## Options

| Option | Outcome |
|---|---|
| Code for only the failures that are left to tolerate | Rejected on paper. The absent nodes may return, and then any minority of the others may lose their disks before the data is coded again. Acknowledged batches would be lost. |
| A cap that follows the disk's size | Rejected on paper. The disk's own rule already keeps room for the next save, and a second rule could only refuse sooner. |
| **Remove both rules** | Kept. |

## Measured

`pytest tests/failures/test_outage.py --outage-entries 600000000`, on three nodes of one thread with one down. Release 0.5.0 refused for good with 2.8 GB in each folder. Without the rules, the leader never refused, and saves went on to the end.
The third node then returned, the cells were coded over all three, and the cell count came back whole after one of the first two had lost its disk. That run was before sealed hours became files.

The ordinary run of that test sends a million entries, which 0.5.0 passes too. Only the large one shows the cap.

## The limit that stays

With n nodes up, and f tolerated, each stores 1 / (n - f) of what is written, and stripes keep a node of slack. So at a bare majority, and for stripes also at six of nine, every node takes the whole feed on its link and its disk.
