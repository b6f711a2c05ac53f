# Sending a log once: the cursor

## The problem

Up to 0.5.0, `ingest` worked out what a cluster had from its [receipts](collectors.md): a count and a digest of binned cells for each batch. By then the seconds,
the unused columns and the order were gone, and a log's name depended on the parser. So the matcher guessed, and each wrong guess got a rule of its own.
It had grown to four files of one class, and 22 of the README's 41 known issues were `ingest`'s.

## The design

With each batch, in the same control record, the cluster stores a cursor: the number of the log's records that it has, their hash, and a short hash of each of the first few.
A write names the cursor that it replaces. [The manual](../docs/ingest.md#running-it-again) has the contract. These choices were made by reasoning, and the other side was not built, unless figures are given.

| Choice | The other side | Why |
|---|---|---|
| Count and hash *records*: rows of the right shape, whether or not they count | Raw bytes | A part of a join may lack its header, an array gains a comma, an editor changes line ends, and nfdump's summary moves as its output grows. With raw bytes each of these makes a sent log new. Flags do not change which lines are records |
| To resume, read from the start and drop the flows above the cursor | Keep the parser's state in the cursor | Pairing remembers up to 45 MB. A flow has the place of its first record, so one number is enough. The price is that a rerun parses everything, as in 0.5.0 |
| An opening of 8 *different* records, or 32 | The first 8 | Logs that repeat a few lines share their first 8 too often |
| One compare-and-set on one producer. Logs with the same first record are numbered | A write that is conditional on all of them | See below |
| Known logs inside a join are listed by the hours of the rows in hand | List all of the sensor's logs; or send the hash of every row to the cluster | The first grows with the cluster's age. The second costs a node a look-up for every row. A log's own start is still looked up by its bytes alone, so another `--time-zone` cannot hide it |
| Store a hash of the flags and header, and the digest of the flows | Either alone | With neither, `--portless` on a rerun would send nothing and exit 0. With flags alone a harmless flag is refused. With the digest alone every improved parser would block old logs |
| No cursor for a log of 0.5.0 until it has new rows. Its receipts are checked at each run | Adopt it with an empty batch | That doubles its producers, and a check that ran half way would have to be remembered |
| Each named site has its own logs. No site against a site is refused | One log for all sites, or the site as a part of the sensor | Two customers can have equal short logs of private addresses. But to add `--site` to a running job must not send its whole folder again |

**Why one compare-and-set is enough.** No cursor of a family is the start of another, since a new one is stored only once it has parted from all the rest, and logs only grow.
So two runs that meet the same new log both find that no cursor fits, both ask for the next free number, and one gets 409 and reads again. The first batch must therefore reach past the parting,
which is why no batch is split inside an opening. A restore breaks the argument, since it frees lower numbers. That was first thought too rare to matter, and the seeded histories
then stored a log twice in one folder of 500. So a write for a number above 0 names the epoch of its look-up, and gets 409 in any other. A sibling that retention deletes
between the look-ups of two runs breaks it too, so such a number is [claimed first](bugs/racing_runs_store_a_log_twice.md).

**Short logs** are the part that still weighs evidence, in `joins.cc`. A full opening, or flows of two seconds, is a join. A whole log of under 8 rows of one second is a join if a given file or an old cursor
ends just above it, if a known log follows, or if it has several rows and ends the file. It is chance within one rotation, and among lines that repeat. Otherwise its rows are left out, the file fails, and the cursor remembers that.

**Edits.** By the rule of the opening, a log with its second row mended would be another log, and count twice. 0.5.0 refused that. So a log that has all but one of an opening's different records, or three of them with two times, is refused.

**Pipes.** A thread empties each pipe into a spool for each writer: 256 MiB on disk, and then 16 MiB in memory. That alone ended three of the known issues.

**Series.** A file gets the pairing memory of the one before it as soon as that is parsed, and does not wait for its acknowledgement. After a conflict it reads the last seven files itself.
Rows that have gone into a memory would all pass for repeats, so a file that is in it, or a join that has such a file, is read with none.

## Measured

Folders of 2 to 6 short logs of one second, 150 of each kind, through one real node. No run stored a false row. *Start* counts folders in which one log is the start of another, and rows were taken for a copy with exit 0.

| Logs | Release | Exact | Refused | Start | Lost otherwise |
|---|---|---|---|---|---|
| Distinct rows | Both | 150 | 0 | 0 | 0 |
| Half begin with one line, and go on | Both | 150 | 0 | 0 | 0 |
| The same, and some have only that line | Both | 129 | 0 | 21 | 0 |
| 1 to 35 rows, drawn from four lines | 0.5.0 | 86 | 45 | 6 | 13 |
| | Cursor, doubting every short log | 119 | 26 | 5 | 0 |
| | Cursor | 136 | 0 | 14 | 0 |
| Half of the rows drawn from three lines | 0.5.0 | 120 | 19 | 9 | 2 |
| | Cursor, doubting every short log | 119 | 29 | 2 | 0 |
| | Cursor | 129 | 12 | 9 | 0 |
| All five kinds | `--by-name` | 750 | 0 | 0 | 0 |

To take a short log among repeated lines for chance ended 43 of 55 refusals. *Start* rose with it, since those folders had been refused for another of their files.

`src/tools/ingest/history_test.cc` has seeded histories with rotations, joins, copies, kills, racing runs and restores. In 500 histories of a rotating log, and 4,000 folders of each of its four kinds of short logs, every row was stored once or the run failed. Only 4 were refused, all of them folders that repeat four lines.

Another model ran 300 random scenes of prefixes and joins through both releases. No scene that 0.5.0 gets right stores a row twice now. In two that it refused with no false row,
a part of a join with no headers counts twice when it comes again in another order, and a run exits with 1. One of those two needs 0.5.0 to have sent the join.

The real 0.5.0 sent both captures, the samples of each format and the cases of the exporters, and this release then ran over the same files. It sent none of those rows again.
It refused three files that it reads in another way.

Times on 32 cores that others kept at a load of 30 to 80, so they are rough. Each pair ran in turn, against a cluster of this release (`bench/ingest_logs.py`, `bench/ingest_pipe.py`).

| Input | 0.5.0 | Cursor |
|---|---|---|
| One CSV of 6M rows on one node, until published | 3.6, 3.4, 5.9 s | 4.3, 3.6, 6.5 s |
| A pipe of 2M rows of Zeek JSON, to a stand-in | 0.97, 1.14, 0.68M rows/s | 0.77, 0.97, 0.63M rows/s |
| 5,000 files of 100 rows on three nodes, until acknowledged | 16.0, 18.8, 28.2 s, in 0.76 GB | 10.5, 14.9, 12.6 s, in 1.2 GB |
| 2,000 one-way files of one series | 15.9, 9.0 s, in 1.1 GB | 14.4, 12.9 s, in 1.7 GB |

A log takes one acknowledgement where it took three. Two changes were measured by themselves. To unpack the next block while this one is parsed took a dry run of gzipped JSON from 3.8 s to 2.9 to 3.5 s; 0.5.0 had 2.3 to 3.0 s.
To hand a file's memory on before its cursor is looked up took the series from 17 to 30 s to the figures above. Parsing still waits for all its threads at the end of each 4 MiB, which is the likely rest of the pipe's gap.

## Bytes with two readings

In each row both histories leave the same files, names and cluster. `--by-name` gives the second answer for the first row, and the manual says which one is taken.
The last column is that of 0.6.0. The second, third, fifth and last rows now mostly fail and name their lines ([Landmarks](landmarks.md)).

| The bytes | One history | The other | Taken |
|---|---|---|---|
| `a.csv` has the row x. `b.csv` has x, y and z | `a.csv` is a backup from when the log had one row. x counts once | Two collectors each saw a flow x in that second. It counts twice | The first |
| A log ends with 50 rows. Later a file has just those | It is the log's `tail` | It is the next export of a poller, with times cut to the hour. [22 of 24 such files](bugs/k9_piece_counts_twice.md) were equal so | The second |
| A file has some rows, and then a run of them again that is not its opening, or that has one time | A log was joined to its copy | The flows came again | The second |
| `flows.csv.1` ends with x and y, and `flows.csv` has just x and y | The first is a join that was given such a name | Rotation fell between equal flows | The second |
| `all.csv` ends with x and y, and an older `b.csv` has just those | `b.csv` was joined into it | Both saw those two flows, in that order and second | The first |
| A log is sent. Later a file has the same flows, but another unused field in each row | It is a new export with one more column | Another sensor saw the same flows | The second |
| A followed log has only its header. Between two looks it gets rows, and a file with an unrelated name appears beside it with others | That file is the log's copy from before a truncation | It is another program's | The second |
| A pipe gives two logs with no header and no gap | Two writers came, and the second log is later sent by itself | One writer wrote one log, and a later one has equal flows | The second |

## What failed, and wrong guesses

- The first draft took every whole short log below new rows for doubtful. That refused three joins which 0.5.0 gets right, so one of several different rows at a file's end is a join again.
- Flows of two seconds were taken for proof of a join even in logs that repeat lines. One folder in 1,000 then lost four rows.
- A file that was named as a rotation stayed one after a join had been found in it, and so counted a short part twice.
- Inside the range of a cursor no boundary was looked for. A log that was joined to a longer copy of itself then passed once, and was refused at the rerun.
- Logs of 0.5.0 were looked up only by the rows down to the first flow. A sampled log that begins with a reply was sent again whole, since that release had begun at the request below it.
- A model that tested the landed code found three silent double counts which 0.5.0 did not have. Rows that had been sent as one log counted again below a header that was put among them, so a header no longer ends a log above its cursor.
  A log whose broken first row was deleted, or whose ICMP rows were filtered out, had another opening, so a cursor also has its first 8 *flows*, and such a log is refused. And a log that one file of a run had just begun was not yet known in the next.
- Any nfdump log of 0.5.0 with one long connection was refused for good, since its further records are now left out. After a refusal the receipts are now checked against a reading that keeps them.
- A log of 0.5.0 was taken up again at each later row that equalled its first, so 24 of 150 logs that repeat their lines lost rows at the upgrade. And that release had a second name for a first line with no ending, which was overlooked.
- A log that parts from a sent one below its opening is now refused. 0.5.0 sent the rest if it parted just where a run had ended. To keep that, a cursor would need every earlier end, and a follower makes one a second.
- The folder was expected to shrink by far more than it did. The matcher and its helpers had 2,350 lines. What replaces them has 1,950, and 460 more read 0.5.0's receipts. The spool, the series and zstd are new, and the 1,740 lines that watch rotations stay, so with the parsers gone the folder has 7,000 lines against 8,100.
