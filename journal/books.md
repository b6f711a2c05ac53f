# The ledger as books, and the end of protocol 4

## The problem

`ledger::State` had 20 fields, 14 more in a struct called `Later`, and 25 handlers in one class of 771 lines. A snapshot was that struct, field by field.
So a new field could only go at the very end, whatever it belonged to, and a changed struct anywhere below it broke the readers of old folders:
`upgrade.cc` said "whoever changes one of those must first copy it to this place". Cursors, sites and a larger book of findings were all about to cut into it.

## What was built (1b11486b)

- `State` is a list of books. Each has a file, its records, a `flaw()` that runs after every record and on every snapshot that is read, and a section with a name, a version and a size.
  `State` keeps only the 13 kinds of record that change several books. It is 203 lines, with 117 more of questions that span books.
- A record finds its book by overload. The build fails if no book takes it, or two do.
- `formats/format5_structs.h` has frozen copies of what 0.4.0 and 0.5.0 stored. Below level 6 everything is converted to those and written as format 5. Formats 2 and 3 are read into them too.

Three books were added or replaced in the hour after, by three different changes, and none touched the writer of sections.

## Options

These were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How books join | Fields of `State`, at the price of renaming some 470 lines | Inheriting from all books keeps every old name, but any book can then reach any field, and nothing is split but the file |
| Records that change several books | `State` calls each book in turn | Handing every record to every book hides the order, which must match 0.5.0's exactly |
| Converting to format 5 | One template that copies structs field by field, and leaves out the fields that were added at the end | About 60 conversions by hand, in both directions |
| A new field below level 6 | It is left out, on every node alike, since the proposer too applies the bytes | Refusing the record would stop publishing if the engine ever set such a field early |
| A broken invariant | The node crashes | Going on would answer from a state that is known to be wrong. So the invariants are cheap and sure, and the fuzzer checks them after any record |

## What of protocol 4 had to stay

Nothing is sent or written in it any more. But a folder of 0.4.0 holds records that were applied under its rules, and each node's snapshot is from another point of that log.
A node that replayed them under later rules would part from its peers: a longer retention would restart the attempt, and a generic tensor would be cut in other places.
So the books keep those rules behind `Roster::is_of_first_releases()`, for replay only.

A cluster's level is its members' lowest. With one member of 0.4.0 gone for good, the level would stay 4, at which this release cannot compute, and a member cannot be removed without computing.

| Way out | Verdict |
|---|---|
| Wait for every member | Loses a minority's tolerance at the upgrade |
| Let any boot of this release lift the others | A node of 0.5.0 in the same cluster would apply that record differently, in silence |
| Propose a boot in the absent member's name | It would count as up, and its disk as rolled back when it came |
| A record of its own, `Raise`, once no member last ran 0.5.0 | Built. 0.5.0 cannot misread it, since it cannot read it |

The witness of 0.4.0 is taken over once, by a rename. Handing it back, control files of format 2, the resume that keeps the cluster's id, and the wait for old pins are deleted.

## What went wrong

- **A new cluster has no level either.** A node that booted just before the Charter proposed `Raise`, which killed founders of 0.5.0. `tidecp_previous` could not show the crash, since it reads format 6.
  Only the real program did. The first guess was that the founders' lowest level was computed wrongly. It was right, and no Charter had been proposed yet. `Raise` now waits for the founding.
- `Traps.GrowingFromFiveToNineSurvivesLosingFourOfTheFive` failed after a shift in timing. It wiped four nodes as soon as the *leader* had applied the ninth voter.
  Until a survivor knows that, [the old eight also decide](agreement.md), and four are no minority of eight. Polling every 50 µs in place of every millisecond made it fail again on a commit where it passed.
  It now waits for one survivor, at 50 µs.

## Checked against the real 0.5.0

Three nodes of 0.5.0 took 18,000 batches from as many producers, with pins. Two were upgraded, and 36,000 more batches followed, enough log for snapshots.
The third node was then emptied and caught up from them, and the two went back to 0.5.0 on their own folders. After a full upgrade and a crash of all nodes,
`covers` was the same on all three, as at each step before. `tests/upgrade/test_rolling_upgrade.py` passes with that program too.

## A newcomer's trial of the contributing page

A model that had not seen the code followed [the page](../docs/contributing.md) at d2fb65dd. It added named notes: a book with a bounded map,
`PUT` and `GET /v1/notes/{name}` with a JSON body in a routes file of their own, and a test through a crash of three nodes.
That took three new files and edits to nine. It compiled and passed at the first try, and was then thrown away.

Nothing left it stuck. It had to guess, or to read the code, for these, which the page now says:

- Which types a book may hold. It guessed that a `std::map` would do.
- Whether a part of the path is also declared as an argument.
- What `call.body()` returns, and how a test sends a body.
- Which audiences there are, and where `server.cc` takes new routes. It adds them in several places.
- Where `formats/formats.cc` is, and which of its functions look at the level.

Two things were left as they are:

- The new record was written at level 6, which 0.6.0 also speaks and could not read. `ledger_test` and `serve_test` still passed.
  A test that pins the number of records and books of each released level would catch that.
- The notes went into the findings' interface, as the page's banner does, though neither is a finding. The page does not show how to add an interface.

## The stored formats in 0.6.0

### Stored

| Format | Version | Defined in | Layout |
|---|---|---|---|
| Control file | 3 | `consensus/storage.cc` | Frames, each with a checksum of all frames so far: a header, a snapshot, then updates. The header's salt follows each write once it is synced, which tells rot from a torn write. Each update has the commit index, the cluster's id, the node's incarnation and its soundness. Version 3 adds the cluster's former ids to a snapshot. Version 1 had no commit index, id, incarnation or soundness, and is read by `consensus/upgrade.cc`. Records and snapshots of 1 KiB or more are compressed. |
| Control record, snapshot | 6 | `cluster/ledger/formats/` | A record is its kind and its fields. A snapshot has a section for each [book](../docs/contributing.md#adding-a-record): a name, a version, a size in eight bytes, and the book. Below protocol 6, version 5 is written, which has the whole state as one struct. Versions 2 to 5 are read through frozen copies of their structs. |
| Log file | 1 | `fragments/block.h` | Blocks, each an index with checksums and then fragments. Its version also covers the fragments and the erasure code (`fragments/code.h`). |
| Fragment of an object | That of the book `objects` | `objects/layout.h` | Chunks of equal size, each followed by a checksum that covers its object, node and place. |
| Backup | 1 | `backup/messages.h`, `tools/backup/folder.h` | A `manifest`, an `ID.object` for each object and for the ledger's snapshot, and an `ID.segments` for each stripe and checkpoint. Each ends with a checksum. |
| Stripe | 1 | `intake/stripe_format.cc` | The entries of each batch, with their size. |
| Entries | 2 | `tensor/entries/entries_wire.cc` | Bit-packed columns. Version 1 lacks one form of a column of keys. |
| Checkpoint | 2 | `engine/save/checkpoint_format.cc` | One object for each worker, [described below](books.md#a-checkpoint). Version 1 has only the summary in its head. Rows (`factors/rows_wire.cc`) are of version 1 in both. |
| Pack of the history | 1 | `history/pack.h` | One object: its contents, the components of its bins (`history/kept_model.h`), and sealed files. |
| Pinned rows | 1 | `node/keeper.cc` | Objects of about 8 MiB or more, each with the rows of some workers in one version, and one more with its findings if those take over 64 kB. |
| Pinned findings | 2 | `cluster/ledger/finding_book.cc` | A book with one version's list. Version 1 is written below protocol 6. |
| Finding | That of what holds it | `findings/packed.cc` | Its labels as runs of keys, then its figures. Below protocol 6, `findings/format5.h` takes its place. |
| Key of a site's host | 1 | `flows/sites.h` | A mark, the numbers of its site and subnet, and the lower half of its address. Only the ledger's book of sites has their names. |
| A partition's cursor | 1 | `tools/kafka/cursor.h` | `k1.OFFSET.ROWS.CONTEXT.TIME.HASH`: the last message, how many of its rows are stored (-1 for all), the offset to read again from, and that message's timestamp and checksum. |
| A log's cursor | 1 | `tools/ingest/send/cursor.h` | What `ingest` stores as a cursor's value, in base64. The hashes of `tools/ingest/read/record.h` are part of it. |
| Staleness file | 1 | `node/bounds.cc` | A checksum, the clock's id, and the readings. |
| Shared keys | 1 | `tensor/labels/shared_keys.cc` | The labels that some tiles name, of all modes but the first. Each of those tiles then has only the gaps between its own in this list. |
| Sealed file | 1 | `sealed/directory.h` | Pages of cells, each mode's keys and index, and a directory with the checksum of every part. |
| Tile | 3 | `tensor/store/cell_store_transfer.cc` | Its load and its cells, in a checkpoint or moving between nodes. Version 3 is written only above sealed files, and adds their checksums and the cells' old counts. |
| Cells | 2 | `tensor/cells/cells_wire.cc` | Each mode's labels, then runs of cells. |

Paths are under `src/`. Values are encoded by `base/wire.h`: a struct is its fields in order,
integers are varints, and floats are little-endian. Checksums are XXH3, and compression is zstd.

So a change to a stored struct changes its format. So does a change to the hashes in `base/key.h`,
which place cells in tiles, or to `cell_digest` in `tensor/entries/entries.h`, which recognises a resend.
The ledger's `Atom` says whether positions cover the last mode. An attempt sets that only for a generic tensor that has had no batch.

### A checkpoint

An object has a head, and then a segment for each of the worker's tiles. A segment holds rows or cells: the control record says which,
and for which times. A segment of cells is one Tile, or in an [overlay](write-once.md#a-save-in-060) one for each period. From protocol 6, an overlay whose record has bounded times is a lasting one. Tiles that are saved whole mostly follow a
compressed segment of Shared keys. A list that would pass 64 MiB is left empty, and those tiles have their own.

The head has the model's summary, and the count, digest and sum of squares of the tensor's cells.

A sealed checkpoint has no such objects. Its record names each worker's sealed file by its size and its directory's checksum, and says where it lies in one large object.
Saves write these from protocol 6 on, and so convert older checkpoints, about 100 million cells a worker at a time.

Checkpoints of releases up to 0.3.0 hold all times together, and one has both cells and rows. They are read as they are, and the
first save replaces them part by part. It may be cut short at any point.

### On the wire

| Format | Version | Defined in | Layout |
|---|---|---|---|
| Between nodes | 6 | `env/os/connection.h`, `base/protocol.h` | `tidecp`, the newest level that the caller speaks, whether TLS follows, and the lane. Then the caller's ids, its incarnation, its cluster's earlier ids, where its own log has it and its last boots, and frames: a size in four bytes and a message. A message of over 256 MiB is sent as several (`net/pieces.cc`). The level covers every message (`net/rpc.h`). |
| HTTP | `/v1` | `serve/` | [The HTTP interface](../docs/api.md) |
| Binary batch | 1 | `flows/binary_body.cc` | [Batches](../docs/batches.md#binary) |
| Exported factor | NumPy 1.0 | `serve/npy.cc` | Little-endian float32, by rows. `weights.npy` is float64. |
