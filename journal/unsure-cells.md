# Unsure cells in the cluster

**The problem.** A reader of logs could only count a row or drop it, so every fix of a loss made a double count, or the reverse. The cluster needed a third kind of count, in the window, the history, backups and every read.

## Where the mark goes

An unsure row is an ordinary cell whose port label is 65,536 higher. The options were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| A second count in each cell | Runs, sealed files, stripes, digests and kernels all change, and every cell pays for a few. |
| A fifth mode | The same, and the model changes its shape. |
| A higher port label | Labels have 128 bits below `serve`, so no stored format changes. Only readers of a label *as a port* must know. |

The search for 16-bit ports found none below `serve`. `tensor::Dictionary` has a table for keys under 2^16, and hashes the others. The parsers of batches, and `rows/port/{label}`, had the limit.

## Queries

A query names plain ports, and each owner adds their unsure labels to the filter. A row has a third sum.

- Reading the port of every cell would end the quick paths that sum a whole block, or sum by one mode. Two scans, one for each kind, would decode the ports twice and search the history's indexes twice. So one scan asks each file's directory, and the labels in memory, whether any port is unsure. Only then is that column decoded, and the unsure cells are picked out of each block before the quick paths take the rest.
- Rows cross between releases during an upgrade. Their unsure sums are a list at the end, which is written only if there is one, and there is none below protocol 8.
- A total grew from 24 to 40 bytes.
- `tidecp query` has the column only if the result has an unsure count, so that programs that unpack its CSV go on working on other data. A result of many pages takes a second query, for its total, to tell.

One node with two threads had 690,000 cells in four hours. These are the best of nine requests, in ms, from one run each on a very busy machine, so they only rule out a large cost for those who have no unsure rows. Six runs with three times the rows, two of them of 0.7.0, did not end within their 40 s, and the cause was not looked for.

| Grouped by | 0.7.0 | No unsure row | 6% of rows unsure |
|---|---|---|---|
| Nothing | 7.3 | 2.6 | 10.4 |
| `port` | 30 | 20 | 50 |
| `dst` | 63 | 48 | 76 |
| `src`, `dst` | 282 | 247 | 394 |

## `cells`

The plain and the unsure cell of a port hash to different positions, so a heavy source has them on different nodes. Each owner gives its first or largest cells of both kinds. That completes a page in the order of keys. A list of the largest may lack the other half of some, which a second request fetches at the same version.
Answering these routes by a query was rejected: it sums all of a source's cells to give twenty, and a large scanner would get 413.

## Findings

Fibres are joined in one place, which skips unsure ports, so no rule knows of them. The pre-filters and the marks of busy hosts read cells directly, and skip them too.
