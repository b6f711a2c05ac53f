# Collectors: each row once, with no state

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
- **A rotated copy can be shorter than what was sent**: a gzip still being written, or a copy made just
  before the last rows. A followed file is not judged until it is quiet, a cut gzip never is, and a log
  whose first 1,000 entries or more match whole receipts is believed to be a copy.
- **Small files wait for acknowledgements, not for parsing.** 2,000 files of 20 rows took 3.6 s with 32
  in flight and 1.8 s with 128, on under 1 s of processor time. An earlier run with 32 took 41 s on the
  same processor time, so the cluster's pace decides. Large files stay at 16, to bound memory.

One 3-million-row CSV took 3.1 s to a three-node cluster, and 0.6 s to check again. All figures are
from a shared 32-core machine with a load average of 50 to 140.

## Reading

- **Replies are dropped, not turned around**, since turning them counts each connection twice. In the
  nfdump sample, 2,276 of 4,593 flows go, and the server that only answers is no longer a scanner.
- **ICMP is left out by default.** It is 13% of the 72-hour sample. `--portless` keeps it as port 0.
- Of 151 rewritings of four samples, as spreadsheets and editors would save them, two were silently
  misread: a spreadsheet's day number passed for epoch seconds, and `1.200` in a semicolon file for
  1.2. Both are now broken rows.
