# How a node stores cells

## The problem

A node must hold a nonzero in at most 12 bytes, where ALTO and SPLATT take 78 and plain sorted coordinates 16. Every
entry needs its cell's old count, because a value is `log1p` of a sum. A refresh reads a frozen version for seconds
while rounds go on, and an abandoned attempt must roll back.

A hash table updated in place was not built. It needs 16 bytes for the indexes alone, gives kernels no order, and would
need an undo log for both snapshots and rollback.

## The choice: immutable runs

A *run* is cells sorted by index, each with its old and new count. A round's changes are a run, a tile is the sum of
its runs, and a snapshot copies pointers. MTTKRP is linear, so it reads unmerged runs as they are.

- Blocks have 128 cells. Each column is stored as offsets from its least value, in just enough bits. A base run's old
  counts are all zero and take no bits. A block with a fractional, negative or huge count stores doubles.
- A lookup goes from the newest run to the oldest. It skips a run by its range of hours, then by a Bloom filter of 10
  bits a cell, and searches the packed block without unpacking it. Groups of lookups take each step together, so that
  their cache misses overlap. A merged run's filter [leaves out old hours](memory.md#where-it-went).
- A run is merged with the later ones once they are three times its size, and the base run once they are half its size.
  Each tile scales these by its own factor, from 0.7 to 1.3, so that tiles do not all merge in one round.
- A large merge is cut by cell into *segments* of about 500,000 pieces, each of which becomes a run. Threads make them side
  by side, over as many rounds as the budget needs, and the tile swaps them in at the end. Runs that are large and follow
  each other in order count as one, so nothing marks a segment.
- Dictionaries only grow, so snapshots share them and a rollback leaves a few unused labels. They are rebuilt once most
  labels are dead.

## Measured

`store_bench`, standard stream, one thread of an AMD EPYC (Zen 5) virtual machine with 32 cores. Other work kept the
load average at about 40 for the first row and between 17 and 155 for the others, so times are upper bounds.

| Nonzeros | Tiles | Entries a round | Bytes a nonzero | Apply, ns an entry | Merges, ns an entry |
|---|---|---|---|---|---|
| 27M | 16 | 500,000 | 8.6 | 215 | 105 |
| 257M | 640 | 500,000 | 6.6 | 360 | 204 |
| 513M | 640 | 500,000 | 6.3 | 469 | 305 |
| 767M | 640 | 500,000 | 6.1 | 311 | 208 |
| 1,017M | 640 | 500,000 | 6.1 | 351 | 232 |
| 2M | 32 | 100 | 9.7 | 900 | 610 |

Bytes include filters and dictionaries, but not the allocator's overhead. A tile holds 1.01 to 1.03 pieces a nonzero.
Those rows are from before merges were cut into segments, and before [labels and filters shrank](memory.md).

**Merges held up rounds.** `compact` runs between rounds, and its unit was a whole merge on one thread: 1.4 to 4.2 s at a
billion cells. Threads alone would have divided that by their number, but a round waits for the slowest node, and among
hundreds some node is always in a large merge. So merges also stop at the budget (411ca66). With a budget of ten times
the entries, and a load average of 20 to 60:

| Merges | Nonzeros | Tiles | Threads | Entries a round | Longest call | Apply, ns an entry | Merges, ns an entry |
|---|---|---|---|---|---|---|---|
| Whole | 68M | 4 | 2 | 100,000 | 1,418 ms | 204 | 270 |
| In segments | 68M | 4 | 2 | 100,000 | 83 ms | 190 | 141 |
| In segments | 1,017M | 24 | 4 | 750,000 | 251 ms, and 150 ms in the last quarter | 111 | 67 |

These times are by the clock, not of each thread. An entry causes 4 to 5 rewrites, so the budget has room to spare. The
price is that a merge under way holds its cells twice: 6.3 bytes a nonzero at the end of the largest run, against 6.0 a
quarter earlier.

| Encoded form | Bytes | Write, ns | Read, ns |
|---|---|---|---|
| An entry, in batches of 10,000; an eighth of outside hosts are IPv6 | 13.7 | 76 | 50 |
| A cell, in a tile of 1.6M, with its keys | 6.1 | 75 | 234 (adopting it) |

The largest cost in `apply` is the dictionary, about a quarter: a lookup misses the cache twice, for the slot and for
the key. Keeping keys in the slots would save one miss, and was not tried because it takes more memory.

## What was wrong at first

- **Arriving load was read from a tile's newest runs.** After a full merge the newest run is the base, so a split would
  have divided arrivals by stored cells. A tile now keeps 256 sampled positions, weighted like the decayed count, and they
  travel with it (replaced in fcc344b).
- **The digest read every cell.** Each version records it, so it is now kept per tile and changed by each round.
- **Batches were sorted as 128-bit numbers.** Highway aborts on those where a processor has no vectors, which the test of
  every instruction set found. Now a 64-bit word holds the leading bits of the cell and its place, and only ties are
  compared in full.
