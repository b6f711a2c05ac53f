# Cursors in the ledger, and forgetting them

## The problem

A cluster took 1,000,000 producers in its life, and `ingest` used one for each file. A hundred sensors with five-minute files make 28,800 a day, so they were refused for good on the 35th day,
however little was stored. And `ingest` needed a place in the cluster to say how much of a log it has.

## The cursor

A cursor is an opaque value of one producer, and moves with its batches by compare-and-set. The comparison is made as the control record is applied. So it needs no lock,
and a batch that loses is only marked in its stripe as not counting, as a repeat always was. The marker that shuts out the old `ingest` is checked at the same place, which leaves no race.

The first design made a write conditional on all cursors that share a first record. That is not needed if such logs take numbered names, since creating a name is itself a compare-and-set.

Only the latest batch can be resent for a 200. Receipts for earlier ones would grow with the log, and the cursor answers the same question.

## When a producer may go

| What could go wrong | What prevents it |
|---|---|
| A resend counts twice | It goes only when its latest stored row is before the window of a published version. Those rows are gone even if retention is then lengthened, so a resend stores them at most once. |
| The log grows after that | Its sender gets 409 and starts again from the first row. Only the new rows are in the window. |
| A version's `covers` changes while it is pinned | There are three stages: expired, left out of new versions, deleted. The last waits until no retained version names it. A batch revives it from any stage. |
| A client that waits for `covers` never sees a late batch | It is left out only after the version in which it expired has itself expired, which takes 12 s or more. No clock enters the state. |
| An id returns with other content | A listing gives `first_seq`, which is above every id that a deleted producer could have reached from it. |
| A paused node wakes, finds no cursor, and offers its first batch again | The batch carries the version at which it came, and is refused if a producer that sent after that has been deleted. The rows would not have counted, but the ids would have returned. |

Making `first_seq` a condition was dropped on paper. While old logs are loaded, some producer is deleted with every version, so every first batch would be out of date when it arrived.
Forgetting only when the window moves was dropped too: old logs that are sent to a cluster whose window stands still would pile up.

**With no retention nothing may be forgotten**, so the limit had to go instead. Cursors do not count towards the million, which also lets a cluster that 0.5.0 has filled take new logs.
Such a cluster still refuses new producers with no cursor.

## Making millions cheap

In the batch book a producer takes two map nodes and three vectors. With a cursor and two indexes, that was estimated at 900 bytes a file. `PackedMap` keeps items encoded in pages of up to 3 kB,
and three of those hold a file in 267 bytes, of which its name and cursor are 130.

`build/cursor_bench` sends 5,000,000 files through the state alone. One run, on a busy machine with 32 AMD EPYC cores:

| Retention | Most cursors | Snapshot | Under the lock for it | A file | Slowest version | One log's cursor | A sensor's hour | `covers`: whole | from the version before |
|---|---|---|---|---|---|---|---|---|---|
| 24 hours | 29,300 | 8.7 MB | 2.5 ms | 18 µs | 51 ms | 0.02 ms | 0.12 ms | 22 ms | 0.4 ms |
| 30 days | 864,500 | 233 MB | 27 ms | 37 µs | 28 ms | 0.03 ms | 0.23 ms | 0.83 s | 1.4 ms |
| None | 5,000,000 | 1,336 MB | 150 ms | 15 µs | 13 ms | 0.05 ms | 0.27 ms | 5.7 s | 1.6 ms |

- At first the whole snapshot was written under the node's lock: 16 ms, 294 ms and 2.3 s. The last is longer than an election timeout. Pages are now shared, so the lock is held only to copy pointers.
- A whole `covers` is built 2,000 producers at a time, with the lock released between. `?producer=` no longer builds it at all.
- A profile of the benchmark has over half of its time in the linear search of a page. It was left so: the load above is one file in three seconds.

`bench/ledger.py files` sends them over HTTP to three nodes, with 24 hours of retention and one cell a file. It checks the number of cells at each step.

| Files sent | Stored | In `covers` | Cursors | Control file | Memory of a node |
|---|---|---|---|---|---|
| 1,000,000 | 34,000 | 103,808 | 166,000 | 46 MB | 285 MB |
| 3,000,000 | 34,800 | 84,208 | 142,800 | 49 MB | 268 MB |
| 5,000,000 | 29,600 | 111,200 | 167,600 | 50 MB | 312 MB |
| A minute later | 28,400 | 28,401 | 28,401 | 50 MB | 185 MB |

It ran at 3,300 to 5,000 files a second, so the two waits of 12 s explain the cursors beyond those stored. In a profile at rank 32, the refreshes of the moving window took most of a node's time, and the ledger a few per cent.
The one producer too many at the end is the benchmark's own.

## How it is tested

The simulation's collectors race for growing logs with batches of random sizes, and every version's cells are compared with the rows up to its cursors.
A third of the random seeds have them: 1,694 seeds passed. But none of those lasted until a log was forgotten, nor did six with 40 faults each. So a test of its own runs for four simulated minutes.
Of 200 such seeds, 185 sent a log again after it was forgotten, and all passed.

## What is left

- `covers` still names every stored producer, at about 45 bytes each. With 30 days that is 39 MB for a reader that does not ask for `covers=false`.
- A pin holds back both waits, so forgetting can take two hours.
- Without retention the cursors take 2.8 GB a year on every node for these hundred sensors, and a snapshot as much again while it is written. A node that reads one holds its lock meanwhile: 1.8 s for five million.
