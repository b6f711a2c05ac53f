# Collectors: each row once, with no state

This is the design of releases up to 0.5.0. [The cursor](cursor.md) replaced it.

## The problem

A rerun of `tidecp ingest` must add nothing twice: after a crash, from another machine, and after the
log has grown, been renamed or been gzipped. The cluster counts a batch id once, so full batches of a
fixed size are easy. The last batch of a growing log is not: the next run must learn how many rows it
held, though the run that sent it may have died before the answer came.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| A state file of offsets | It is not written in one step with the acknowledgement, and it stays on one machine. |
| Fixed batches, with the tail resent when it is fuller | The id then has other content: a 409 that does not say how much is stored. |
| The extent in the id (`seq` = first row and length) | A tail still in flight and a rerun's longer tail have different ids, so both are admitted. And seqs with gaps add a range to `covers` at each flush, 3,600 an hour for a followed log. |
| Sizes that are powers of two, found again by resending | Up to 17 probes for each batch, and as many acknowledgements in a row for a small file. |
| **Consecutive seqs, and receipts** | Chosen. |

The first plan was that `covers` alone would do. It does not: it lacks sizes, and it lags behind
acknowledgements. The ledger already kept a digest for each batch, to answer 409, so it now also gives
out each batch's size and digest.

The id works as a compare-and-swap. Stale receipts, a batch in flight and a second `ingest` all end in
a 200 for equal content or a 409, after which the upload reads the receipts again. The digests also
tell apart logs that begin alike. The price is one batch in flight for each log.

## What this had to add

- **A cut line can parse.** `...,12` may become `...,123`. Holding back every unended line would lose
  the last row of many finished files. So it is sent, and a later run whose digest differs tries the
  prefixes of that line before it concludes that this is another log. A test grows a file by random
  numbers of bytes, with lost answers and stale receipts, and counts each row.
- **Small files wait for acknowledgements, not for parsing.** 2,000 files of 20 rows took 3.6 s with 32
  in flight and 1.8 s with 128, on under 1 s of processor time. An earlier run with 32 took 41 s on the
  same processor time, so the cluster's pace decides. Large files stay at 16, to bound memory.

One 3-million-row CSV took 3.1 s to a three-node cluster, and 0.6 s to check again. All figures are
from a shared 32-core machine with a load average of 50 to 140.

## Logs that partly match

0.3.0 guessed when a log matched only in part. One that differed was sent again whole, and one that ended
inside a receipt was believed to be a copy if 1,000 entries had matched. Four small cases showed both
guesses wrong: joined logs gave 9 entries for 6, an older copy 10 for 6, a cut first line 2 for 1, and a
second log with the same first 1,000 rows lost its other 5. The root is that a count and a digest say nothing
about part of a batch: 4 rows against a receipt of 6 look the same whether they are old or new.

| Option | Verdict |
|---|---|
| Always stop at a partial match | Safe, but it refuses joined logs and shared starts, where the answer can be known. It is now the last resort. |
| A digest of each row in the ledger | Exact, also for a piece from the middle of a log. But it costs 8 bytes a row in replicated memory, more than the tensor's cell. Not built. |
| Ask whether the row's cell exists | An absent cell proves a row new, but a present one proves nothing. Cells expire, and a collector's token cannot read them. Not built. |
| **Two batches of one entry wherever a run starts to add, and a list of the logs' names** | Chosen. |

The lone entries show whether another log goes on in the same way at the one place where copies really part: the
end of an earlier run. They cost two more acknowledgements for each log and run. Digests add up, so a sliding sum
finds a later batch at any offset, which tells an edit at that very row from a log that parts there.

With the names in a hash set, every row can be tested for being the start of a known log, which finds a join
with no header. One equal row is no proof, since equal flows in one second often straddle a rotation, so the match
is a trial until more receipts agree. A repeated header always starts a new producer, so that the parts are known if
they come later. Receipts are checked across headers, since 0.3.0 sent a joined file as one log.

- **A cut first line keeps its wrong value.** `...,44` with no ending is also how editors save a finished file, and an
  entry cannot be taken back. It is sent under a name apart, so that `...,443` finds it later, but never mistakes
  another log's whole `...,44` for its own beginning. A later join with no header does not find such a log.
- **One equal first row is chance.** The first build took it for a shared start, and every test passed. Then 40,000
  generated rows, split into 2,000 files, arrived 114 short, because busy flows begin many files. Such a log now
  takes the next rival name and is sent whole. The lone entries made that run 3.5 times as slow as in 0.3.0, which took 11 s.
- **Files that begin alike go shortest first.** The older copy then ends at a receipt, and passes at every later run.
- **A quiet file kept no descriptor**, so a rename took its last rows out of reach. Now it keeps one, and only the
  parser's buffers are freed. After a truncation the reader moves to the copy that holds its last 256 bytes.

## One pipe for the whole feed

Parsing looked like the limit, at 0.6 million rows of Zeek JSON a second, but it was the second one. The cluster admits
batches once a version, so 131,072 rows in flight cap a log at that many a version: 4 million rows spent 15 of 16 s
waiting for 31 acknowledgements. Parsing in parallel by itself left 10.5 of 10.6 s in that wait.

Several batches in flight were rejected on paper. Two runs may cut a growing log at different rows, and if one wins
seq 4 and the other seq 5, rows are lost or doubled. Fixed stripes with a chain each would be safe, but every rule above
would have to hold across stripes. Instead the next batch grows while one is in flight, which puts as many rows into a
version and keeps the chain. Its ceiling is a million rows for each acknowledgement.

| Zeek JSON from a pipe, rows/s | 0.3.0 | Now |
|---|---|---|
| A stand-in that answers after 0.25 s (`bench/ingest_pipe.py`), two runs | 475,000 and 481,000 | 1,600,000 and 2,030,000 |
| One node with 6 threads at rank 32, 4 million rows | 233,000 | 713,000 |
| Peak memory there | 73 MB | 316 MB |

The machine had 32 cores and a load average of 48 to 61. No real cluster that takes 1.5 million rows a second was tried.
Clones of the format parse blocks of 512 KiB ahead.

With a load average of 55 to 62, 6 million rows of 340 bytes went to the stand-in at 1.1 million a second, and 12 million at 1.7, since the first acknowledgements carry little. One real node with 4 threads took
296,000 a second, against 199,000 from the sender of 0.3.0 (`bench/ingest_logs.py --pipe`). The sender was busy for 10 of its 20 seconds.

## Many small logs

The lone entries tripled the acknowledgements that a log waits for, and a joined file paid them for each of its parts in turn.
`bench/ingest_logs.py`, to three nodes of one thread, with a load average of 40 to 60. Two figures are two runs.

| Seconds until acknowledged | Sender of 0.3.0 | One chain at a time, 128 files | Now |
|---|---|---|---|
| 2,000 files of 20 rows | 13.2, 11.9 | 28.4 | 10.8, 12.9 |
| 720 Zeek logs in one file, 1.06 million rows | 13.7, 19.4 | Not run: 2,160 acknowledgements in a row | 19.4 |

- **A chain's three batches cannot go at once.** If seq 2 were stored and seq 1 lost, another log with the same first row would take
  seq 1, and the first log would then be sent again as its rival. Different chains share nothing, so they do go at once.
- **1,024 files in flight took 1.1 GB**, mostly read buffers that were sized for large files. Sized by the file, and with no second thread for
  a log that is read to its end, it is 0.6 GB, against 0.12 in 0.3.0. The sender's processor time is still two to four times as much.
- **Joined logs first had 131,072 entries in flight**, and took 38 s. They now share the million that a growing batch has.
- **The processor time of joined logs had two causes.** Each `#` line discarded 16 blocks that were parsed ahead; now a row carries a hash of
  the format's state, and holds if that is the state again. The second was not the headers, as I had assumed: a new log tries each
  prefix of its first line, and each broken prefix was tried as a header with five separators. A line with an address is no longer tried.
  A dry run fell from 1.8 s to 1.04, against 0.69 in 0.3.0. The same rows under one header take 0.83 and 0.76 (medians of five).

## Where a run ends too early

A reply between like ports that is a log's last row is sent as a request. A rerun used to put the true request at its own place in the order, so
the receipt never matched again and the log was stuck. Now the pair keeps the place and the name of its first row. The pairs that an earlier run saw only half of are those whose
requests are on the last lines, so the matcher tries each such suffix against the digest.

A piece from the middle of a sent log cannot be told from receipts, which sum whole batches. Nor can the cells tell: a new flow often has the cell of an old one.
But if the log is in the same run, it is read anyway to check its receipts, and a hash table of the new files' first entries finds the piece.

## Reading

- **Replies are dropped, not turned around**, since turning them counts each connection twice. In the
  nfdump sample, 2,276 of 4,593 flows go, and the server that only answers is no longer a scanner.
- **ICMP is left out by default.** It is 13% of the 72-hour sample. `--portless` keeps it as port 0.
- Of 151 rewritings of four samples, as spreadsheets and editors would save them, two were silently
  misread: a spreadsheet's day number passed for epoch seconds, and `1.200` in a semicolon file for
  1.2. Both are now broken rows.
