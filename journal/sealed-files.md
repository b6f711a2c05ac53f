# A file for sealed cells

`src/sealed` has the format, its writer and its reader, and `src/tensor` keeps cells in such files. The first half of this page chose the format, before any node used it.
[The second](#files-under-a-store) is about the store and its passes. [Sealing](sealing.md), [objects](objects.md), [the history](history.md) and [backups](backups.md) build on them.

## The problem

Sealed cells lived only in memory, as `Run`s whose label numbers belong to one node. So a cell took 5.2 bytes of heap, a save packed it again, a restart
sorted it again, and nobody could ask who called an address. One immutable file should serve kernels, saves, history, queries and backups.

| Target | Measured on the file alone | |
|---|---|---|
| Under 1.5 bytes of heap a cell, with the node's labels and rows | 0.11 for the file; 0.77 on a thin node. Labels, rows and the open hour come on top | Within reach |
| 11 bytes on disk with all redundancy | 4.11 in the file, and 4.61 on a thin node. Today's codes multiply that by 1.5 to 2.2, which gives 6.2 to 10.2 | Within reach, if history has no local copy |
| An MTTKRP as fast as on a `Run` | **About 1.2 times as long,** and 1.6 on a thin node | Missed |
| One destination in a billion cells: 100 ms on eight cores | 14 ms of one core. Drawn by traffic, 430 ms of one core. **The busiest takes 2.2 s of one core,** or 270 ms on eight | Within reach, but for the busiest |
| 10,000 destinations: 1 s on eight cores | 3.5 s of one core, or 0.44 s on eight | Within reach |

The figures for a billion cells are 24 times those of one file of 42M in the page cache, and assume that eight cores are eight times as fast. Neither a
billion cells, nor several threads, nor a cold disk was timed.

## How it was measured

`sealed_bench` and, for layouts, a prototype (`layout_bench` in 5c8806e2, removed in 3a083989). Times are one thread's processor time, the least of 3 to 7 trials, on a
Zen 5 virtual machine whose 32 cores had a load of 35 to 80. Repeats differ by 15%, so `Run`s and files were timed in turn, and only their ratio means much. The rank is 32.

| Data | Command | Cells | Cells for each label |
|---|---|---|---|
| *Standard:* one hour of the standard stream | `sealed_bench` | 42M | 46 |
| *Thin:* a 64th of a larger hour, as a node of a large cluster has | `--entries 400000000 --nodes 64` | 4.1M | 5.6 |
| The real logs `one-host-72h` and `three-hosts-labelled`, each as one file | `--csv` | 53,000 and 13,000 | 1.7 and 1.5 |

## The format

    pages | for each mode: its keys, then its index | directory | trailer

- **A page** has up to 4,096 cells of a short range of positions. Pages ascend by position, so a tile is a range of pages. Within a page, cells are sorted by
  label number and packed in a `Run`'s columns. A later cut may fall inside a page, and then only that page is filtered.
- **Labels have the file's own numbers.** Sources and times are numbered by key. The other modes are numbered in tiers, the commonest first, and by key within a tier. So common
  labels have short numbers, a network is a few ranges of numbers, and one list of keys serves both directions. Keys are opaque, so a site's hosts need nothing special.
- **Every mode has an index,** which lists each label's pages. That of sources costs 0.01 bytes a cell, so one kind of search serves hosts, networks, ports and times.
- **The directory** has the checksum of every part, and each page's count, digest and energy. Its own checksum and the file's size are the file's *identity*. A stale file, or a
  stale page under the right directory, therefore fails when it is read. The totals of any range take at most two pages to find, and a recovery checks just those.
- **Reads go through `File::read`,** and each is checked. There is no mapping, and so no SIGBUS.

| Bytes a cell | Pages | Keys | Index | File | A sealed `Run` | Heap |
|---|---|---|---|---|---|---|
| Standard | 3.13 | 0.09 | 0.87 | 4.11 | 3.44 | 0.11 |
| Thin | 2.85 | 0.75 | 0.98 | 4.61 | 3.21 | 0.77 |
| `one-host-72h` | 2.53 | 1.19 | 0.43 | 4.19 | 2.69 | 2.49 |
| `three-hosts-labelled` | 2.45 | 1.73 | 0.24 | 4.50 | 2.80 | 2.78 |

On the standard hour, opening takes 1.5 ms, and binding to a node's labels 18 ms: half a second for a day. Writing takes about 200 ns a cell, and verifying 60.
The writer is on one thread and was not tuned. A count that is fractional, negative or over 2^30 makes its block of 128 store doubles, at 8 bytes each.

## The order within a page

The prototype, on the standard hour. Its MTTKRP is the mean of the first three modes, in ns a cell, with no reads or checksums. A `Run` took 27.5 bits and 6 to 7.5 ns.

| Sorted by | Destinations and ports numbered by | Page | Bits a cell | Index | MTTKRP, each cell translated | On the file's own numbers |
|---|---|---|---|---|---|---|
| Position | Key | 4,096 | 36.9 | 7.1 | 11.2 | 6.9 |
| Source | Key | 4,096 | 30.6 | 7.1 | 12.9 | 6.6 |
| **Source** | **Frequency** | **4,096** | **25.3** | **6.9** | **8.0** | **5.3** |
| Source | Frequency | 65,536 | 24.9 | 3.3 | 8.3 | 6.1 |
| Destination | Key | 65,536 | 29.9 | 3.5 | 10.5 | 9.4 |
| Destination | Frequency | 65,536 | 25.3 | 3.3 | 13.1 | 11.3 |
| Destination | Frequency | 524,288 | 25.0 | 1.4 | 12.2 | 12.0 |

Strict order of position scatters a source's destinations, and costs 6.3 bits. Numbering by frequency saves 5.3.

I expected large pages sorted by destination to win. They need almost no index, and should keep the sources' rows in the cache. They are indeed up to 0.7 bytes smaller, but the
MTTKRP took twice as long. A destination has only a few cells in a page, so the kernel's groups are short; I did not profile it. Surveys would also have to sort each page back.
On the real logs the layouts that sort a page differ by under 1.2 bits, without their indexes.

| Tiers grow by | 2 | **4** | 16 |
|---|---|---|---|
| Bytes a cell | 4.06 | 4.11 | 4.18 |

Finding a key reads one part for each tier, which is 12, 7 or 4 for these 664,000 destinations. In the page cache that made no difference. I chose 4 for the sake of cold history.

## From a file's numbers to a node's rows

**The roofline.** A cell's arithmetic is about 3 cycles, but its destination's row is 128 bytes from beyond the core's own cache. The kernel takes 3.8 ns, and decoding 1.35.
A file must also be copied from the page cache and checked: 3.1 bytes at some 15 GB/s, twice, is 0.4 ns. So with the same kernel, a file that is read safely takes at least
1.08 times as long. Reading measured 0.55 ns, of which a profile gives about a third each to the copy and the checksum.

| ns a cell, for modes 0, 1 and 2 (d1761940) | Standard | Thin |
|---|---|---|
| A `Run` | 5.1, 5.0, 5.7 | 5.6, 6.0, 7.4 |
| Translate each cell by a table, fetched a block ahead | 8.8, 8.5, 9.8 | 8.0, 9.4, 11.0 |
| The same, 16 loads before their stores | 8.9, 8.6, 10.4 | 8.8, 9.6, 10.1 |
| Without fetching ahead | 8.6, 9.7, 10.8 | 9.7, 11.0, 10.6 |
| **Copy the rows into the file's order, and add the result back** | **5.9, 6.3, 7.3** | **8.1, 9.4, 9.3** |

I guessed that a table of 2.6 MB would cost half a nanosecond a cell. It cost three, however it was written. Copying a row takes about 10 ns if it is fetched ahead, and it puts the
common rows side by side. It needs room for one file's rows, 117 MB here, for as long as a pass works on that file.

In the final code, over two runs and all four modes, the ratio was from 1.18 to 1.42, with a median of 1.22. On the thin node it was 1.6, and on the real logs 1.8 to 2.1.
It follows the cells for each label.

- **Folding the hour's one row into the ports' lost** (4910bc20, removed in 4ff1ff35). It saves a multiplication, and took 1.6 times as long as a `Run`. The kernel of three modes does not fetch
  the last mode's rows ahead, which is the likely cause. A kernel written for it may yet close the gap.
- **The size of a read** matters little: 16 KiB gave 1.3, and 128 KiB or 1 MiB 1.2 to 1.3.
- **Looking the keys up in each pass** would need no table. It takes 8 ns a label, which is 0.2 ns a cell here and 1.3 on a thin node, before the keys are read. The table is only 0.09 bytes a cell, so it stays.
- Not tried, since they lie outside this folder: xxHash's dispatch to wide vectors, and a read that does not first zero its buffer. They are worth 0.2 ns at most.

## What the index costs

Without one, a destination costs a pass over all pages. Reading alone would take 69 ms of eight cores for a billion cells, and with the filter it takes 270. A second copy of the cells, by
destination, would add 3.1 bytes and break the disk's budget. That was computed, and not built.

| One file of 42M cells | Pages of 1,024 | **4,096** | 16,384 | Cells found |
|---|---|---|---|---|
| Bytes a cell, and of those the index | 4.49, 1.14 | 4.11, 0.87 | 3.82, 0.62 | |
| A destination, ms | 0.40 | 0.57 | 1.39 | 74 |
| The destination of a random cell | 12 | 18 | 34 | 5,700 |
| The busiest destination | 95 | 90 | 98 | 149,000 |
| One that is absent | 0.04 | 0.02 | 0.01 | 0 |
| 10,000 destinations | 204 | 146 | 150 | 622,000 |
| A source | 0.38 | 0.27 | 0.30 | 174 |
| A port | 1.6 | 1.6 | 2.6 | 1,200 |

Pages of 1,024 would leave a thin node no room in the disk's budget. With those of 16,384, a random cell's destination takes all of its 100 ms. A destination that is in most pages gains nothing from any index of pages.
One destination makes 91 reads of a file. Over 30 days of cold files that is 65,000 reads, so history needs many in flight.

## A file for each node, or for each tile

| Bytes a cell | The node's file | Its heap | One tile's file, of 32 | Its heap |
|---|---|---|---|---|
| Standard | 4.11 | 0.11 | 5.01 | 1.14 |
| Thin | 4.61 | 0.77 | 6.00 | 2.54 |

Tiles name much the same destinations. A file for each would break both budgets on a thin node, and a pass would copy those rows 32 times. So a file holds all of a node's tiles of a period, and a tile is a range of it.
For the same reason, a period should be long enough to have some tens of cells for each label, where the traffic allows that.

## What was tested

Searches, scans, totals and MTTKRPs are compared with a map, for 3 to 5 modes, each kind of value and atom, and pages from 5 cells up. Every cut of a small file, and a flipped bit in each of its bytes,
is refused with a cause or changes no answer, and no search gives a wrong cell first. The same holds for a stale file, a power loss before a sync, and rot. Six bugs that were planted one at a time each failed a test.
The fuzz target `sealed_file` ran for seven minutes under the sanitizers, with checksums linked out, and found nothing in over 3 million inputs.

The format was frozen after the simulation had run it in whole clusters. Pages hold `tensor::Coding` as it lies in memory, and parts use `write_keys` and `write_column`, so the samples in
`tests/released` pin those too. A site's number means something only with the ledger's `Sites`.

## Files under a store

A tile is the sum of its *extents*, each a range of positions and times of one file, and of its slabs, which hold only what is in memory. A piece in a slab goes from the file's count to the new one,
so linear kernels just add the two.

The plan was to put a file inside a slab, in place of its base. I dropped that before building it. Each tile groups small bins into slabs in its own way, while a file's times are the same for all tiles,
so every division and join of slabs would have had to cut files. Beside each other, the slabs' code needed one change: it no longer takes a cell's oldest count to be zero.

| Step | What it does | What it reads |
|---|---|---|
| `seal` | Drops the runs up to the file's stamp, and looks up the old counts of the later ones again, since a merge may have joined changes from both sides. Each tile's digest must stay the same | The keys, and the pages of the later changes |
| `attach` | Binds all of the file's labels. Binding only those in use would read the range, over the network | The keys, and the pages that a range's end cuts |
| A late row | Is looked for in the runs first. A tile's others are sorted by page, and 32 pages are asked for at once | Each such page once for each tile, slab and round |
| A split | Makes two extents, which keep their halves of the cut page in memory | That page |
| An overlay or a move | Carries the old counts, and the checksums of the files that they came from. A store with other files there looks them up | Nothing |
| Shedding labels | Rewrites the bindings | Nothing, unless the exact labels of part of a file are wanted |
| A survey, and the writer | Walk all files and runs by position, and sort some 4,000 cells at a time | Every page |
| A raw count that is taken back | Loads the extent if the rest would be lost in rounding | That extent |

Every read is checked. A page that fails is asked for once more, from the coded copy, so the pass goes on. If that fails too, the pass throws and the store is unchanged. `parallel_for` used to run all its items after a
failure, each of which might wait for the network, and now stops.

## What a pass costs

`sealed_bench`, on the standard hour, in ns a cell of one thread. The machine's load was 30 to 100, so each run has its own figure for runs. *Sifted* means that one source and one destination in four have rows.

| | MTTKRP: runs | File | Sifted: runs | File |
|---|---|---|---|---|
| Translate each cell (9a1d71e0) | 5.9-6.8 | 10.3-11.3 | 1.3-1.8 | 4.1-5.4 |
| **Sift in the file's numbers, and copy the wanted rows (e839034f)** | 5.8-6.6 | 6.2-7.7 | 1.3-1.9 | 2.2-3.0 |
| The same, in a later run | 5.5-6.4 | 6.9-8.4 | 1.3-1.8 | 2.9-3.8 |
| That run, for mode 0, with the file dropped from the page cache | 5.9 | 10.2 | 1.7 | 5.8 |

I began with translation because it let every pass keep its code, and I guessed that passes over all cells were a tenth of a node's time. That was wrong. In a real node `Binding::translate` alone was 12.5% of the profile, and the work
for each core halved. So the MTTKRP, `reached`, `among` and `sums_on_nonzeros` now go file by file through a `FileSieve`, and translation fell to 2.4%. Samples, glimpses and surveys still translate.

The second row has four more changes, none of which I timed by itself:

- A mode's rows are copied only if the pass reads 16 cells for each, and if they fit 128 MiB. Otherwise the cells that pass the sieve are translated. Beside that a pass holds 4 bytes for each wanted label of one file.
- For a file of one time, a sweep sums by port once, and gets the MTTKRPs of both time and port from that. Runs mark a bit for each piece, which would be 375 MB at 3 billion cells.
- A refresh takes sources in slabs. Slabs by index would each read every page, so over files they go by position.
- The checksum uses xxHash's dispatch. It was 1.0% of a node's profile before, and 0.3% after.

A file still loses most where a run skips blocks unread, since a page is copied and checked whole. A cold pass took 47% and 80% more processor time than a warm one. I did not measure how long it waited, or a whole node with a cold cache.

## In a node

    tidecp bench --nodes 1 --window 150M --retain-hours 12 --threads 3 --rate 400k --readers 20

Each row is one run, at a load of 30 to 110, and each passed its audit with no refusal. The first four ran under `perf` and the heap profiler. Memory is resident, without the page cache.

| | 1,000 entries/s a core | p99, s | Bytes a nonzero: cells and labels | Rows | All memory | Preload, s |
|---|---|---|---|---|---|---|
| In memory, before sealing was wired in | 225 | 1.2 | 4.2 | 0.9 | 12.0 | 55 |
| In memory, with the kernels of e839034f | 259 | 1.3 | 4.2 | 1.1 | 11.5 | 81 |
| Files, each cell translated | 105 | 6.3 | 0.8 | 1.0 | 12.5 | 128 |
| Files, with the kernels of e839034f | 249 | 2.5 | 0.8 | 0.7 | 9.0 | 169 |
| df8c1831, with sealing turned off | 205 | 1.2 | 4.2 | 1.2 | 13.2 | 103 |
| The same again | 264 | 1.1 | 4.2 | 1.1 | 12.4 | 53 |
| **df8c1831** | 192 | 1.6 | 0.8 | 1.0 | 7.1 | 55 |

So files cost 6% or 27% of the work for each core, by which run one compares with. The run on files also had more refreshes: 54, against 37 and 32.
Another run of the last row took 159 s to preload, and my time limit ended it. Preloads vary so much that I cannot tell what sealing costs them.

The target of 1.5 bytes is missed: cells, labels and rows take 1.5 to 1.8, with the open hour. **Most of the heap is neither.** In the largest profile of the third row, of 1,530 MB, a flush held 430 MB, runs in memory 320,
a refresh 290, and the packed rows of several versions 270. Those overlap a little. They are the next thing to bound.

Three billion nonzeros under 8 GiB were not tried. A run of 600 million failed in its preload, at 245 million published and 3.1 GB: a batch was not taken for two minutes, and was last refused for lack of memory for batches.
The machine's load was about 250, which is the likely cause, but I did not show that.

## The writer

| ns a cell of one thread | Write | Verify |
|---|---|---|
| Each tile unpacked whole, at 50 bytes a cell | about 200 | 60 |
| Walk by position, on all threads, and end pages where sources end (two runs) | 155, 182 | 60, 54 |
| Hash each label once, gather the index in buckets of 512 labels, and place only the cells at a page's ends (f91133e8) | 121 | 41 |

Ending pages at sources cost no space: 4.11 bytes a cell either way. It lets threads take pages that share no source's row. [The writer was later rewritten](count-table.md#the-writer), with a budget of memory.

## What was tested in the store

`sealed/store_test.cc` takes a store through random batches, files of any times and of some tiles, late swaps, cuts inside a heavy source, moves, grafts, expiries and shedding, and compares every pass with a map after each step.
Of seven bugs that I planted, two survived: trusting an overlay's old counts above another file, and a sweep's sums by port. Each now has a test that catches it.

## What is left

- A full survey reads every sealed hour again, and its walk sorts each cell. Counts kept for each file could end that.
- A survey of a few destinations could use the files' indexes, and a window that cuts a file of several bins trims each of its pages in every pass.
- A read still zeroes a new buffer before it fills it.
