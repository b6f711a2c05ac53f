# Paying once for a cell

## The problem

On `bench --window 300M --nodes 1 --threads 8`, an entry took 293 ns to apply, 56 to merge and 259 to save. The aims were 80 for the first two, and 30. **Both are missed.** The three together fell to about 0.45 of what they were.

## The limit

A read at random from a table, in ns on our busy virtual machine:

| Table | Plain | Fetched 32 ahead | 128 ahead |
|---|---|---|---|
| 4 MB | 1.7 | 1.5 | 1.5 |
| 64 MB | 7.3 | 4.4 | 3.2 |
| 512 MB | 10.1 | 5.1 | 4.7 |

An entry needs five such reads: two for each host's number, and its count. With hashing, one sort and packing, that is about 55 ns. A late row must copy and check a page of 13 kB, which is 2 µs, or 20 ns an entry at 1% of them.
Sealing a cell needs four reads by destination, a sort, packing and its index: about 40 ns. So 30 an entry would need another format.

## In all

`bench/stages.py` on `--window 120M --nodes 1 --threads 8 --seed 6203`, with `store_bench` and `sealed_bench` beside it. Three runs of each commit in turn, on a quiet machine whose processor is about half as fast as ours. All audits passed.

| ns | a9c20b3c | d0931ed5 |
|---|---|---|
| In the node: apply, an entry | 343, 347, 344 | 255, 239, 261 |
| Merge | 115, 123, 122 | 18, 18, 36 |
| Saves and sealing | 705, 657, 657 | 191, 218, 230 |
| `store_bench`, its second hour: apply | 277, 257, 272 | 190, 187, 207 |
| Merge, with no sealing | 121, 114, 124 | 55, 56, 58 |
| `sealed_bench`: write a cell | 202, 177, 185 | 130, 155, 140 |
| Verify it | 57, 52, 55 | 1 |
| MTTKRP of mode 0: runs; a file | 15.8, 15.8, 18.2; 18.7, 17.5, 21.2 | 14.3, 13.8, 15.4; 16.4, 15.4, 18.1 |
| The same for one host in four | 3.0 to 3.1; 5.0 to 5.3 | 3.0 to 3.2; 5.3 to 5.7 |
| **The preload, in seconds** | 39, 34, 34 | **52, 50, 44** |

The commits differ in rounds, surveys and admission too. **The slower preload is not explained.** It may be the new bound on the log. A run of that change alone timed out on an overloaded machine.

## Each change

These are single runs on the busy machine. [Saving less often](disk.md) is most of the gain in saves.

| Change | Before | After |
|---|---|---|
| A late row compares the file's numbers, and no longer translates its page. In the node, ns an entry | 127 | 42 |
| A table of the open bin's counts. `store_bench`, apply and merge, side by side | 170 + 70 | 123 + 39 |
| Times and ports skip the hash, and tiles the search | 47 | 39 |
| The writer takes unmerged runs, and sorts once. ns a cell | 124 | 126 |
| Its index finds a page's labels by a bitmap, and has a larger budget | 126 | 102 |
| It fetches the destinations' numbers ahead | 89 | 77 |
| Verifying by checksums | 53 | 1 |

Late rows were the largest part of applying, and no estimate had them. `store_bench` has no files, so it never showed them.

### The table

[An earlier table lost](cell-storage.md), with 12-byte slots that grew by rehashing. This one has 8-byte slots, since a bucket's number implies some bits of the cell. It is exact, and is sized from the bin before.
Stores are values, so a ticket says which copy may go on using it, and another builds its own. An open cell takes 21 to 27 bytes with it, against 8. So it has a budget, and a bin that would not fit gets none. At a hundred million open cells a node, that is the usual case.

**A table for only the newest runs lost** (4c57be31, removed in 652f2d24). With 100 MB, emptied when full, it took 189 + 53. Each cell's first repeat still searched the runs, and every entry paid for both.

A quiet slab once kept its table, so each late row made a fresh run, and each of those a merge of the whole hour: 7.9 rewrites an entry. Only a benchmark of three hours showed it.

### A merge during a save

One profile at 100M cells had 554 ns an entry in saves, where others have 170 to 195. Of that, 400 were the swap of a file: 23 s of look-ups, whose cells were all found and then dropped as unchanged. That is about one whole hour.

A swap looks up the runs that are newer than its file, and a merged run has the stamp of its newest change. The merge of a quiet slab spares the late rows for that reason, but it did not if the slab had fresh runs. Three merges could thus give a whole hour a new stamp between a save and its swap:

- that of a quiet slab, once it has waited 96 rounds for its save,
- that of its fresh runs, if a small round brings it an eighth of the rows,
- and the merge into its base that follows the second.

All three now leave `Slab::late()` apart. In the test, the cells that count as changed fell from 150,000 to under 1,000. **The profile does not tell which merge it was, and two more runs without the fix did not meet any,** so the saves of 169 and 194 ns with it prove nothing. In the one that logged each swap, an hour was swapped 90 rounds after it had gone quiet.

**Wrong guesses:** a seal that conflicts and is tried again, and a file that is swapped in under millions of real changes. In that log the later changes were under 0.1% of each hour. The first fix left the spared runs fresh, which brought back the merge for each late row, and the older test caught it.

### The writer

We expected the rewrite to halve the time, and it gained nothing by itself. The cost was five cache misses for each cell, and not the sorts. It does bound the memory, and spares the merge before sealing.
The index is made in passes over the written pages, within 160 MiB, and threads unpack 192 MiB at most. Tables by label, two tiles of pages for each thread, and a single huge slice are still outside any budget.

The old check decoded the coded copy on one thread, in small reads over the network. Now each column is decoded as it is encoded, the digest is compared with the store's, and the coded copy passes its checksums. **Only tests now check that the index agrees with the pages.**

### Kernels

Reading a bin's time row once for each source gained about a tenth on dense factors, and nothing on sifted ones. Picking a subset's cells in columns gained nothing (23b1e5b5, removed in 0627d5a5).
A file still costs 10 to 20% more than runs when dense, and 70% more when sifted; uncached, a further 15 to 35%. Of a pass over a file, a third is the arithmetic, a third unpacking and sifting, and most of the rest copying. No part is large enough for tuning.

## Not tried

- Rows of one or two nonzeros, held as such. They would stay in the cache, where at a billion cells dense ones do not.
- Reusing a sealed file for the history. A filing still writes the hour anew, with this writer.
