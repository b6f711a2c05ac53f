# How a node stores cells

## The problem

Every entry needs its cell's old count, because a value is `log1p` of a sum. A refresh reads a frozen version for seconds while
rounds go on, and an abandoned attempt must roll back. At the full load a cell may take 7 bytes with everything else, and an
entry about a microsecond.

Release 0.3.0 kept each tile as one stack of immutable sorted runs, with all hours mixed. Its profile showed 830 ns an entry in
storing and merging. Old hours were rewritten by every large merge, and all of them again by each expiry. A cell took 7 to 9 bytes.

The aim was 170 ns and 4.5 bytes. **The size was met, and the time was not:** 4.2 bytes, and about a third of the old time.

## The choice

Runs stay, since they make snapshots and rollback free, and kernels can read them unmerged. What changed:

- **A tile is kept by time, in slabs.** A large bin has its own. It is a tight *base* plus *young* runs, which are the rounds' changes.
  Young runs are merged in tiers, and into the base when they are as large as it. When a slab goes quiet they are merged once more,
  without a filter. So open bins, sealed bins, late rows and backfill are one mechanism, and expiry drops a pointer.
- **Bins under 8,192 cells share a slab**, which is divided again as it grows. A tensor with thousands of time labels then makes some
  dozens of runs a round in a tile, and not thousands.
- **Columns are patched.** A block keeps the low bits of all 128 numbers, a bitmap, and the high bits of the few that need them. The first
  two modes keep steps, modulo a power of two, so that a new source needs no special case.
- **Pieces move in columns**, and runs are merged by sorting about 4,000 pieces at a time with vectors. That replaced a heap.
- **Each run has the stamp of its newest change**, and the engine chooses the stamps. So "what changed since this checkpoint" keeps its
  meaning through splits, moves and restarts. Merges keep the pieces whose changes cancel, or an overlay could miss a deletion.

## Measured

One thread of an 8-core AMD EPYC (Zen 5) virtual machine. "Before" is the store of 0.3.0 under today's `store_bench`. Each pair ran side
by side, with up to seven such programs at once. Repeats differ by about 10%, and the figures for adopting by a factor of two.

    store_bench --entries 450000000 --hours 10 --round 500000 --reports 5

| The last two hours, with an 8-hour window and 253M cells | Before | Now |
|---|---|---|
| Apply, ns an entry | 367 | 218 |
| Merge | 252 | 74 |
| Expire | 291 | 0.3 |
| Bytes a cell, with labels and filters | 7.01 | 4.16 |
| Encode a tile, ns a cell | 170 | 39 |
| Adopt it | 441 | 104 |
| Halve it | 47 | 30 |
| Decode a piece for a kernel | 1.6 | 2.5 |

Decoding is slower, which every pass over all cells pays. A sealed cell takes 3.3 bytes at 150M entries an hour, and 3.8 at 9M. One in an open base takes 5.0 to 5.5, and a young piece about 9.

Other loads, of 24M entries over 12 hours in rounds of 200,000 unless said. Labels weigh much more in tensors this small.

| Load | Apply + merge + expire, before | Now | Bytes a cell, before | Now |
|---|---|---|---|---|
| 108M entries, rounds of 400,000; its last quarter | 331 + 187 + 209 | 205 + 55 + 0 | 8.6 | 4.9 |
| Rounds of 20,000 | 430 + 250 + 100 | 288 + 101 + 0 | 11.7 | 6.8 |
| 1M entries, rounds of 100 | 2,081 + 836 + 89 | 1,945 + 734 + 51 | 12.6 | 8.8 |
| `--scenario five-minute-bins --retain 96` | 228 + 106 + 677 | 151 + 36 + 18 | 8.6 | 5.8 |
| `deep-backfill` | 327 + 154 + 101 | 228 + 65 + 0 | 12.5 | 7.5 |
| `hot-destination` | 306 + 168 + 89 | 189 + 45 + 0 | 9.6 | 5.4 |
| `spoofed-flood` | 459 + 134 + 138 | 369 + 50 + 0 | 35.4 | 31.9 |
| `--scatter-times 3000`: times in no order, fractional counts | 491 + 222 + 46 | 382 + 166 + 0 | 23.6 | 25.8 |

The last row takes more memory than before. Its counts are doubles, which no coding here shrinks, and more of its pieces are unmerged.

### Each step, and the options that lost

All side by side: `--entries 120000000 --hours 2 --tiles 8 --round 150000`. One of the two hours is open, so sizes are high.

| Store | Apply | Merge | Rewrites an entry | Bytes a cell |
|---|---|---|---|---|
| 0.3.0 | 381 | 249 | 4.5 | 8.3 |
| Slabs, patched columns, merging by sorting, a dictionary in buckets (f92c3d3) | 218 | 162 | 4.2 | 5.1 |
| Packing with vectors, fetching a filter's words ahead, searching blocks in groups | 213 | 112 | 4.2 | 5.1 |
| Tiers of 10, not 5 | 225 | 99 | 3.7 | 5.3 |
| **Tiers of 7, and the base merged when the young equal it, not at half** | 223 | 94 | 3.3 | 5.5 |
| A hash table for the open bin, with no filters, and tiers of 15 | 232 | 67 | 2.8 | 13.7 |
| The same, with tiers of 20 and no base until it is sealed | 233 | 45 | 1.6 | 16.0 |

The four changes of the second row were made together, and not measured apart.

**A hash table for the open bin lost** (ab13423, removed in a6f6aad). It had 12-byte slots, was from a half to four fifths full, and left out
rollback, fractional counts and wide keys. I expected it to save 70 ns in applying, and it saved none. It grew by rehashing, and one sized from the
previous hour was not tried. It does allow lazier merges, for a gain of 5 to 12% in all. An open cell then takes 16 to 21 bytes more, which is
over 2 for each cell of an 8-hour window.

**Dictionary slots that fix a short key lost** (8dfb2bc, removed in 45854b1). They save one of a lookup's two cache misses, but that was only
0 to 12 ns an entry, and a label took 22 bytes where it takes under 16.

**The coding** was chosen from a sealed tile's columns, at 200M entries an hour. In bits a cell, without the 3.5 of a block's header:

| | Source | Destination | Port | Count | All |
|---|---|---|---|---|---|
| One width for a block, as before | 1.0 | 17.1 | 12.7 | 8.0 | 38.8 |
| **Steps and patches** | 0.2 | 10.0 | 6.5 | 5.4 | 22.1 |
| Two levels of patches | 0.2 | 9.8 | 5.5 | 5.0 | 20.5 |
| Entropy-coded lengths and raw bits | 0.0 | 10.1 | 5.2 | 5.1 | 20.4 |

The last two were only computed. They would save 0.2 bytes, and an entropy code would lose the search of a block in place.

## Where the time is, and why I guessed wrong

I estimated 180 ns by counting instructions, and the first version took 350. These machines run at 2.6 GHz, and the hottest instructions are loads
that miss the cache, although they are fetched ahead. The profile is now flat. Roughly, in ns an entry for one open hour:

| Dictionaries | Filters | Searching blocks | Sorting and gathering | Encoding | Decoding for merges | Grouping by tile, hashing | Kernel and allocator |
|---|---|---|---|---|---|---|---|
| 45 | 40 | 55 | 35 | 25 | 15 | 30 | 35 |

The design's prototype reached about 80 ns with IPv4 keys in its slots, one 64-bit key for a cell, a table sized in advance, and no tiles,
snapshots, digest or sorted changes. Letting jemalloc keep freed pages for 10 s, not 1, saved only 5 ns.

## Dead labels

Dictionaries only grow, so snapshots share them. Once labels have doubled or cells have halved, an expiry reads every cell to find the live
labels, and numbers them anew if a third are dead. Rewriting all runs then would hold the tensor twice, while snapshots last. So a sealed run
shares its old blocks and renumbers them as they are decoded, until compaction gets to it. Reusing dead numbers would need no pass at all, but
snapshots and the model's caches rely on a number never changing its meaning.

That pass and the rewriting of the open bins still hold up one round. Under a spoofed flood that was 0.6 s on one thread, for
5M cells with about as many live labels. It was not timed at a billion cells.

## Not built

- **Sealed bins on disk.** All cells are in memory.
- **Merges that span rounds.** They were needed when a base held every hour. A merge is now one bin of one tile, in segments that threads
  share. The longest call above took 190 ms on one thread, and 385 before.
- **Saving the bytes that memory holds.** Labels have other numbers on another node, so a tile is packed again when it is encoded, and sorted
  again when it is adopted.

## What was wrong at first

- **Narrowing a layer dropped its deletions**, since a builder left out pieces that change nothing. The random test against a map found it.
- **Arriving load was once read from a tile's newest runs**, which after a merge are its base. A tile keeps 256 sampled positions instead.
- **Highway aborts on 128-bit sorts** where a processor has no vectors. So a 64-bit word holds a cell's leading bits and its row, and rows that
  tie are sorted again by the bits that follow.

## The store in 0.6.0

A tile keeps its cells by time, in *slabs*: one for each large bin, and one for each group of small ones. A slab is a sum of immutable
*runs*, which are cells sorted by label number and packed in blocks of 128. So a snapshot is a copy of some pointers.

| Run | Holds | Bytes a cell on the standard stream |
|---|---|---|
| Young | One round's changes, or several merged: old and new counts, and a Bloom filter | about 9 |
| The base of a busy slab | Every cell as of the last merge, tightly coded, with a filter | 5 to 5.5 |
| The base of a quiet slab | The same, with no filter | 3.3 to 3.8 |

An entry finds its old count in the newest run that has its cell. Young runs are merged into the base when they are as large as it, and once
more when the slab goes quiet. Where memory allows, a hash table of 14 bytes a cell gives the open bin's counts, and its runs need no filter and few merges.

A [save](write-once.md#a-save-in-060) then *seals* the bin: each worker writes its cells to an immutable file (`sealed/`), which all passes read in place. Its pages ascend by position, so a tile is a range of pages.
Late rows stay in memory, as changes above the file.

The files' [coded object](objects.md) is the truth, and a worker's own copy only a cache (`engine/files/`). Each read is checked against the checksum in the ledger, and what is missing or wrong is fetched again.
So a tile that moves takes along only its files' names, unless it is a sliver of them. A node that returns first takes the tiles whose files it wrote.
