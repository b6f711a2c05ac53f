# cursors_grow_without_bound

**Partly fixed.** With no retention, cursors are never deleted. None may be while its rows are stored, or a resent log would count twice.

**Reproduced** by a model writing tests of the open bugs. A node of 80 MB with one cell got new logs with cursors of 1,000 bytes. At about 13,300 logs it refused all batches for lack of memory.

**Fix.** `PackedMap` gathers its pages into slabs, which spill as cold blocks. A snapshot's copies already could. Only the index and the loose pages are priced, as long as the disk has ten times the cursors' size free.
That node now takes 100,000 logs. With a disk of 300 MB it gave 429 at 30,400, within its memory limit.

**A wrong guess.** I first gathered after every 1.5 MB, and took the walk over all pages for cheap. But each new log loosens a page, so `cursor_bench` no longer ended in time. A map now waits for a 32nd of its size.

**Cost,** with 1.2M files and 720 hours in `cursor_bench`, one run each: 36 µs a file against 23, and 74 ms for the slowest version against 23. Nothing spilled there. A spilled page may have to be read under the lock.

**Left.**

- A snapshot is one string as it is made, kept, sent and read. With 80,000 random cursors the slowest batch took 0.9 s, and the node's peak was 79.5 of its 80 MB, since pages are mapped faster than they are trimmed. Pages would have to become objects that a snapshot only names.
- The index still grows, so a node fills about fifteen times later than before, by its price.

**Tests.** `tests/ingest/test_cursor_memory.py`, whose short case was refused at log 10,666 without the fix. `test_cursors_do_not_fill_a_node` takes two minutes, and so needs `--issues-at-scale`. It failed once, for a cause that was not recorded, before writing a map trimmed as it went, and passed twice since.
`test_new_cursors_cost_the_same_however_many_are_kept` is expected to fail.
It still did for 0.8.0.
