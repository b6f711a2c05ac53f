# A file for sealed cells

`src/sealed` has the format, its writer and its reader. **No node uses it, and it is not frozen.** The second half of this page is the plan for
wiring it in. That half is a proposal, and none of it was built.

## The problem

Sealed cells live only in memory, as `Run`s whose label numbers belong to one node. So a cell takes 5.2 bytes of heap, a save packs it again, a restart
sorts it again, and nobody can ask who called an address. One immutable file should serve kernels, saves, history, queries and backups.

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

**Before it is frozen:** run it through the simulation's faults in whole clusters, keep a sample in `tests/released`, and list it in `docs/formats.md`. Pages hold `tensor::Coding` as it lies in memory, and
parts use `write_keys` and `write_column`, so the sample must pin those too. A site's number means something only with the ledger's `Sites`, which a backup must therefore carry.

## The plan for wiring it in

### What stands in the way

1. **`os::Folder` drops a file from the page cache at every read of 4 KiB or more,** and at every sync. Each pass would go to the device. The benchmark uses a plain descriptor for that reason.
   `Disk` needs a way to open a file that stays cached, and that does not create one that is missing.
2. **A simulated read yields its fiber.** Kernels run in `parallel_for`, and may now throw `kCorrupt` or `kIo`. Every caller of a kernel must survive that.
3. **Passes take `Run`s, and rely on one order of labels.** A file is sorted only within a page, and by its own numbers. So `Merger` cannot join two files, or a file and a young run.
4. **History cannot afford a local copy.** With one it takes 11.0 bytes on five nodes, and 11.5 on nine. The window can: 13.2 to 14.8 at 1,000 nodes, before the log.

### Agree on these first

- **`ledger::SealedFile`** is an `Identity`, the times, the stripe `through` which it is current, the ranges in which it is still current, and a `Receipt`. It takes the place of a whole period's `Checkpoint`.
  Overlays, the open period and the model are saved as today. The file is written from a published version, verified, coded, and only then recorded. A crash before the record leaves only garbage.
- **`tensor::Base`** is an interface that a `Slab` may hold in place of its tight runs: totals, blocks of a range with their binding, and the counts of given cells. `sealed` implements it, so `tensor` imports nothing new.
- **A local file is named by its identity.** It is only a cache, so it needs no sync. One that fails a check is deleted and fetched again, and the pass starts over.
- Three times replace `window_start`: the first that is modelled, the first that is stored, and the first that is accepted.

### Five pieces

| Piece | Changes | Goes | Done when |
|---|---|---|---|
| 1. Store and kernels | `Slab`, `Tile`, `CellStore`, `Cells`, `scatter`, `lanes`, `Sieve`, `Sweep`, `Lookup`, `miniature`; `Disk` | `Run`'s renumbered form, for sealed cells | The tests of `tensor` and `cp` pass with every quiet slab in a file |
| 2. Sealing, moves and restart | `engine/save`, `Arrears`, `hand_over`, `recovery`, `Catalog` | `ObjectEncoder`'s whole periods, and the lending of sealed cells in a planned stop | A restart opens its files, and replays only the tail |
| 3. Coded objects and repair | `fragments::Store`, `Shelf`, `Reader`; a `File` that reads from fragments | Repair by saving from memory (`is_weak`, `Period::rewrite`) | Five nodes lose two disks, and then two others |
| 4. History and retention | `intake::Window`, `engine/window`, `ledger/retention`, `Catalog`; surveys | | Hours leave the model and stay on disk, and take late rows |
| 5. Queries and backups | `CellSource`, `serve`, `tools` | `CellStore::find`'s pass over all cells | Both work on a running cluster |

Each can start on the interfaces above, with files in memory (`sealed/test_files.h`). Only piece 2 writes the new record, and only once the roster is at the new level.

**1. Store and kernels.**
- A pass goes file by file. All threads share one copy of that file's rows, take ranges of its pages, and use today's lanes. `sealed::Mttkrp` is the form for one thread.
- Most sweeps of a refresh work on the core. There, copy only the core's rows, and make its `Subset` in the file's numbers. That should shrink both the copy and the gap of 1.2, so time it first.
- **Late rows** stay young runs above the file, with their old counts, which linear kernels just add. An old count comes from `search` with a range of one position, since a fibre lies in one page. Sort a round's late entries by position, and read
  each page once. A page costs about 9 µs, so 1% of late entries cost up to 90 ns an entry; `search` is not yet made for such a batch. When the young runs reach an eighth of the file, write it anew.
- A label is live while a binding names it, so shedding labels reads no sealed cell, and only rewrites the bindings.
- A period with few cells for each label is twice as fast as `Run`s, and takes about as much heap. Load such a file with `apply`, and keep the file only as its saved form.

**2. Sealing, moves and restart.**
- The save job seals a period that has gone quiet, from its snapshot. Between rounds, each slab then swaps the runs up to that stamp for the file. A snapshot keeps its files open, so a rollback needs nothing new.
- The writer reads a `CellStore`. To write a file anew it needs the old one as a `Base`, and it should take its tiles on several threads.
- **A split** changes only ranges. `totals_in` gives each side's totals, and `Tile::cuts` can use the directory.
- **A move** sends the young runs and the rows as today, so it keeps its cache. For each sealed period the old owner writes a small file of the range, which the heir verifies against the committed file's totals. That file is local only, and the coded
  object stays as it is. After many moves a node has many small files of a period, at up to 1.1 bytes of heap a cell, so it joins them in the background.
- **An heir of a dead node** reads the range's pages and the keys from the fragments. `Arrears` stays for that, and the directory replaces the `Manifest` of sealed periods.
- **A restart** opens the files that the catalog names, binds them, and replays the log: by extrapolation, about 1.5 s of one core for 3 billion cells, and then the tail. It verifies them later, in the background.
- Folders of 0.5.0 are adopted as today. Their periods are quiet, so ordinary sealing converts them.

**3. Coded objects and repair.**
- An object is a file's bytes, in segments of a fixed size. The code is systematic, so a page can be fetched as a byte range from the one or two nodes that hold it, and its own checksum proves it. Decode a segment only if that fails.
- Repair reads k fragments of a segment, and writes the one that is lost. It needs no cells, and so covers history. Deal the segments to all nodes by hash, and pace them by `Targets::await_wave`. A new record adds the holder to the receipt.
- A change of membership changes k and the width, so it codes each object again, from bytes to bytes. The identity stays.
- At 1,000 nodes a node's hour is about 17 MB, and a fragment of it 38 kB. Several nodes' files then go into one object, each at its offset.

**4. History and retention.**
- An hour that leaves the window loses its bindings and its local file. Its `SealedFile` stays.
- Late rows for such an hour go to a small further file, whose counts a query adds to the first's. Join the two when it grows. They must be sealed before the log that holds them is freed.
- 720 hours of 1,000 nodes' files do not fit the ledger. Put the list of each closed hour in a coded object, and keep one receipt an hour. Keep that hour's components in it too. `Shelf::index_` needs the same treatment.
- Open history's files on demand. Their directories are 0.02 bytes a cell, which is 2 GB for a node's 30 days.
- **Surveys** want a source's fibres across all hours. Take a short range of positions, scan it in each file, translate by `Binding::indexes`, and sort it with the young runs, as `Merger` does with its thousands of pieces.
  `for_each_fibre` then keeps its callers. That pays the 3 ns of translation, and a source alone costs 0.3 ms a file.

**5. Queries and backups.**
- A query holds a version's `Share`, as `HoldCells` does. It runs `search` on each file, a range of pages at a time within its share of the cores, and adds the young runs' changes. The pages that the index lists bound its cost beforehand, so that it can be refused;
  `Selection` has that list, and should be made public. A page's range is a cursor for `next`.
- A backup holds a version, writes its open periods and young runs as further files, and copies each identity that the folder lacks. Its manifest has the identities, the ledger and the totals. It is written last, and renamed into place.
- A restore verifies every file before it changes anything. Files depend on neither the rank nor the nodes, so it codes them as they are, and each worker takes its ranges as an heir does.
