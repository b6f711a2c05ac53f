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
