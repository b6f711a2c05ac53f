# A reserve on the disk for spilling

## The problem

A price is typical, and work that passes it spills ([prices and budgets](memory-budgets.md)). With the disk full it stayed in memory. A node of 90 MB at rank 32 was given two batches of 70,000 random flows, and another program then filled its disk. The refresh took it to 98.7 MiB.

How much spills, with a healthy disk, one run each:

| | Needed | Peak with no file behind it | Most spilled |
|---|---|---|---|
| One node of 100 MB, random flows | 78 | 75 | 37 |
| Three of 120 MB, new hosts, full | 114 | 76 | 36 |

## The options

| | |
|---|---|
| Give up the work, as `verify` does | Nothing would be published until the disk has room, and freeing it can need a version |
| Shrink the room when the disk is full | It comes too late for what is already stored, and one full disk would stop the whole cluster |
| Keep room in the node's own accounts | Another program can still take it |
| Allocate the memory limit on the disk at the start | The default limit is all memory, so every idle node would take tens of gigabytes |
| **A nameless file that grows with the need** | Chosen |

The file holds what the need has above half of the limit. It takes only what batches could have taken, so never a checkpoint's room. A needed block that finds the disk full cuts the file by its own size, and gives that back when it is freed. Optional work gets none of it. With it, the node above keeps within its 90 MB.

## The cost

A node that is nearly full of memory holds half its limit on the disk. On a small disk, batches are refused that much sooner.

## What is left

- A program that writes in a tight loop could take the room between the cut and the block's own file. Carving blocks out of the one file would close that, but needs an allocator, and a way to zero a range that tmpfs lacks.
- A minority's disk that was full before its node needed half of its memory gets no reserve. The cluster then allows no excess for a failure, as before.
- The half was measured only on small nodes.
