# Rotation

In 0.4.0 the reader of a file also watched it, so nothing was watched while it waited for the cluster. After a truncation it moved to one
copy, and what it had learned died with the process.

## Three parts

- **The watcher** has its own thread. It opens each file when it lists it, notes truncations, and takes in new files that are named as
  rotated from a followed log. A look ends with a listing that brings nothing new, so no file is seen without those before it.
- **The seams** order a log's files by their last writes, and pass on headers and split lines.
- **A source** reads one file up to the watcher's mark. After a truncation it starts over. The copy is a source like any other, and the
  receipts say what it still has to send. That costs a second reading of each copy, and works for gzipped copies and any number of them.

The split line belongs to the earlier file. Had it begun the later one, that chain would be named after a row that no single file has, and a
restarted follower would send the file again. As it is, a plain run over the folder gives the same entries as the follower did.

## What the random tests found

- Two files that begin with the same end of a line, such as `00`, were taken for copies of each other.
- A rotation between CR and LF held its row back.
- A copy that was too short was joined to the next file in the two looks before it was found to be short.

`tests/ingest/test_ingest_rotation.py` has the histories on real processes. `src/tools/ingest/rotation_test.cc` runs more seeds with `TIDECP_SEEDS`.

## What copy and truncate drops

logrotate copies, syncs and then truncates, and what is written in between is in neither file. Joining the halves would then make a
false row. So a thread looks at the file's size at each write, through inotify, and a copy that is shorter is reported and not joined.

With logrotate, 8 rotations and a writer of 1,000 bytes at a time, on a busy machine:

| A write every | Rows written | Missing | False | Exit code |
|---|---|---|---|---|
| 100 ms | about 4,700 | 28 | 0 | 1 |
| 20 ms | about 22,600 | 27 | 0 | 1 |
| 2 ms | about 200,000 | 313 | 1 | 1 |

The false row is a join of two lines, most likely after a write that the truncation followed before the thread could look. Only rotation by rename
is free of that.

## The rules in 0.6.0

### Following

`--follow` looks for new rows and new files once a second, also while it waits for the cluster. A last line with no ending waits
until its file has been quiet for a minute, and its writer has closed it. After a restore of the cluster, it sends all that was lost once any file grows.

At SIGINT or SIGTERM it finishes the files that were rotated out of its paths. If the cluster acknowledges nothing for 5 s, or a minute has passed, it names the files
that are not all sent, and exits with 1. The next run sends them.

| Rotation | What happens |
|---|---|
| By rename, also out of the folder | The old file is followed until its writer has closed it, and it has been away and quiet for ten minutes. |
| By copy and truncate | The rest is read from the copy, packed or not, which must lie beside the log or its link's target, under a name that begins alike. |
| Twice between two looks | Each new file that is named as rotated from the log is sent: `flows.csv.1`, `flows.csv-20260101.gz`, `flows.1.csv`, `flows-20260101.csv` or `flows.csv.old`. One with another ending, or one that a link has passed, is named in an error. |
| While `ingest` was not running | Give it the folder to catch that. |

In any run, files with such names in one folder are joined in the order of their last writes. A table with no header is read under that of the file before it, or else needs `--fields`.
A line that was split between two files counts with the earlier one. If that file was deleted before any run, the line's end may pass for a row.

Prefer rotation by rename. Copy and truncate drops whatever is written between its two steps. A follower that sees such a write, or finds no copy,
names the file and ends with exit code 1. It can miss a write in the last instant before the truncation.

### Pipes

A pipe is read until it closes, and its rows are sent about once a second. Its first 256 MiB are spooled in `$TMPDIR`, and then 16 MiB at a time in memory.
Its writer waits only when that is full. What the spool holds is lost if `ingest` is killed, so keep the log, as with `tee`.

- Within those 256 MiB, rows that a restore lost are sent again. Beyond them the run exits with 1, and a run with the whole log sends what is missing.
- A packed pipe's checksum is tested first if all of it comes without a pause, and fits the spool.
- With `--follow`, a named pipe stays open from one writer to the next, and cannot be followed together with other paths. Each writer is read as a file of its own, unless it opens the pipe before the last one is seen to leave, or 64 others are waiting.
- If a writer's log is refused and it has not left 5 s later, the follower exits with 1.
- At a stop, the follower sends what the pipe holds. It exits with 1 if rows remain, which are lost.
