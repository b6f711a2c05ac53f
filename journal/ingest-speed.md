# The speed of `ingest` on one large log

## The problem

0.7.0 already parsed lines on up to 16 threads, yet more cores gained nothing. A profile by thread showed why. The one thread that takes the rows in order needed 412 ns for a row of Zeek's table, 860 for its JSON and 1,006 for nfdump's CSV. It also started 16 threads for each block of 4 MB, and they idled while it placed that block's records. Gzip was unpacked twice by zlib, once to test it before anything is sent.

That thread must chain the rows' hashes, tie records into connections, and fill the batch. All else can be done elsewhere.

## The design

Three stages run at once. One thread reads and unpacks up to 16 blocks of 256 kB ahead (`ingest/read/lines`). A pool parses whole blocks, and hashes each row while its text is in that core's cache (`parsers/parsed_lines`). The ordering thread no longer touches the text. If its next block is not ready, it parses one itself, so no core waits. Rows, hashes and cursors are the same as on one thread. Where a batch ends depends on the acknowledgements, as before.

## What each change gained

These are nanoseconds a row from `perf record`, in single runs on three cores of a busy machine. Equal work differed by up to a third between runs, so the functions' shares say more than the totals.

| Change | Of the ordering thread | Elsewhere |
|---|---|---|
| Rows are hashed, and blocks searched for zeros, in the pool | Table 412 to 349. JSON 860 to 558, with the next row | The same work |
| Lasting threads, which keep their formats and vectors | JSON's page faults and thread starts, about 90, are gone | A JSON shape is learnt once |
| A bit set before the search of the log's own landmarks, and a ring of marks | 24 to 8 | |
| No copy of a flow for its digest, and a short division | With the last row, 349 to 257 | |
| Rows and their connections are prefetched | `Past::find` and `put` 116 to 41, but the prefetches cost about 45 | |
| A row's ends are hashed once, in the pool | 21 to 0 | |
| No search of words for a direction of one digit | | 94 to 14 |
| A table for TCP's letters, and SIMD for a time's fraction | | Both left the top of the profile, from 32 and 26 |
| ISA-L in place of zlib | | With all of the above, gzip's surcharge on a row of JSON fell from 1,750 to 650 |
| Threads flush jemalloc's cache before a request | | 2,000 small files peak at 1.17 GB, from 1.70. 0.7.0 took 1.54 |

nfdump's ordering thread ended at 635. Times in nanoseconds, as goflow2 writes them, no longer pass through a double, which was not timed by itself.

## Results

`bench/ingest_formats.py` sends to a server that discards the batches. All runs had three cores, which that server and other programs shared.

| Log | 0.7.0, M rows/s | Now | Processor ns a row, 0.7.0 | Now | Now, at a load of 27 |
|---|---|---|---|---|---|
| Zeek's table | 1.11-1.44 | 1.22-1.97 | 714-947 | 781-1,058 | 3.47 |
| Zeek's JSON | 0.58-0.66 | 0.72-1.06 | 1,732-2,079 | 1,204-1,575 | 2.09 |
| The table with gzip | 0.64-0.78 | 0.95-1.20 | 1,528-1,987 | 1,162-1,435 | 1.53 |
| The JSON with gzip | 0.39-0.43 | 0.61-0.79 | 3,165-3,382 | 1,708-2,162 | 1.03 |
| nfdump's CSV | 0.73-0.88 | 0.61-1.07 | 1,475-1,628 | 1,356-2,002 | 1.53 |
| The table through a pipe | 1.20-1.74 | 2.07-2.17 | 702-1,203 | 672-787 | |
| The JSON through a pipe | 0.70-0.79 | 1.08-1.17 | 1,612-1,729 | 1,222-1,322 | |

The ranges are three alternate runs on a new seed, at a load of 90 on 32 cores. The last column is one run, with blocks of 512 kB and without the changes to a row's ends, TCP's letters and the allocator. At about that load 0.7.0 gave 1.76, 0.68, 0.72, 0.40 and 0.83.

Memory grew by up to a sixth, most for nfdump's 189-199 MB against 160-174, which the wait of unsure rows had already taken, and the table's 102-106 against 88-92 through a pipe. With blocks of 512 kB the table took 132 MB.

ISA-L gave the rows and exit codes of zlib on 150 files of all levels, strategies and flushes, of which a third were cut short and a third had a bit flipped.

## Wrong guesses

- That the threads were missing. They were there, and the work behind them was the limit.
- That small files' memory was their records. To free those early gained nothing that showed. Each of a thousand threads kept a megabyte in the allocator's cache.

## What stands in the way

- **The cluster.** A new node of rank 32 on the same three cores acknowledged 3M rows of one hour, with many distinct destinations, after 31 s and published them after 83 s. Once the pace had one owner, that was 4.5 s and 38 s, in one run each. The client needs 2 s of processor time for them. It does not declare a backlog, since the node is to see one by itself.
- **The ordering thread,** at 257 ns for a table. Its largest rows are 33 for taking a row from another core, 25 for the digest and 15 for the batch's columns, and the rest is flat. A second ordering thread for the cursor would share the reader's state, and was not built.
- **Gzip's test,** at about 210 ns a row before the first is sent. Without it, damaged rows could be stored before the checksum at the file's end shows them.
- **Kafka** takes 2.4 to 4.4 µs a flow on one thread for each partition. Its profile is flat, and it was not made parallel within a partition.
- **Small files** take about 5 µs a row at 750 rows each. Each is opened four times, and needs a look-up and a batch of its own.
