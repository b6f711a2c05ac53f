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

`tests/test_ingest_rotation.py` has the histories on real processes. `src/tools/ingest/rotation_test.cc` runs more seeds with `TIDECP_SEEDS`.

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
