# Unfinished lines

A last line with no line end is how editors save a table, and also how a copy of a growing log ends. 0.4.0 sent it unless the
file was open for writing. A false row cannot be taken back, while a row that is left can still be sent.

| Option | Verdict |
|---|---|
| Leave every such line, unless a flag says that the file is finished | Loses the last row of ordinary files by default. |
| Send it once the file is old | A cut copy grows old too. |
| **Leave it when something shows that it may be cut** | Chosen. |

Some signs are certain: the file has grown, it has a writer, its gzip data ends early, or Zeek wrote it. For a closed file the evidence
is the last field, since a cut anywhere else breaks the row. The line is left if that field is more often the start of a longer value in the
32 KiB above than a whole one, and the longer value would give another entry. A few usual ports and protocols count as seen, which covers
a log's first row. The window is fixed in bytes, so a file and a pipe are judged alike.

Two errors remain, and no rule can avoid both, since the bytes are the same. A copy that is cut inside a value unlike any above it is
sent. A finished file whose last value is the start of commoner ones has that row left, with a note.

A gzip file that ends early has no checksum yet. Its whole lines are sent, since a follower may be reading it as it is written.

## The rules in 0.6.0

A stored row cannot be taken back, so a line that may be cut short is not sent. The summary counts it as
`left for a later run`, and a run that finds it whole sends it. A file is read up to the size that it had when the run began.

| A last line with no line end is in | It is |
|---|---|
| A file that grows or is open for writing, a packed file that ends early, or a Zeek TSV log | Left. |
| Another user's file, or one on NFS or SMB, where Linux does not tell of writers | Left for a minute after the last write. For a day, it is sent only if its last field is unused or has the same value above. |
| A finished file or a pipe | Sent, unless its last field looks like the start of a longer value above, as 44 does among 443s. |

If a line that was left is whole, add a line end: `echo >> FILE`. A cut line that looks whole is sent as it stands, and stays so.

A file with holes that a writer still has open, as in a download in parallel parts, waits for up to an hour after its creation. A run that does not follow exits with 1.
A packed file's checksum is tested before any of it is sent.
