# The first rows of a result that is too large

## The problem

A query sums all its rows in memory, and was refused above 4 million. So on 153M cells `query --limit 100` and a top ten by `src,dst` got 413, though their answers are tiny.

## Options

| Option | Outcome |
|---|---|
| Drop light rows when the table is full, and sum the survivors again | Not built. The error grows with every drop, to about a hundred at 153M cells by calculation, and the thousandth row is often lighter. It would answer some queries and refuse others, by their data |
| A sketch of upper bounds, and then only the heavy buckets | Not built. Two passes for most data, but its noise grows with the tensor, and owners would have to send it. It needs the next option as a fallback anyway |
| **Sum the rows in parts, and keep the best so far** | Exact for any grouping, order and data. A row with a source lies in that source's tiles, so all parts together read the cells about once. Other groupings read them once for each 2 million rows |

An owner ranks the rows of which it has every cell, and sends only its best. So with a source in the grouping and no history, the work spreads over the nodes.
In the order of labels, the worst row so far rules cells out by their keys, the parts grow 64-fold each time, and three passes do.

Our first cut had one line of places, with a row's hash inside its source's slice. A heavy source is then a point on that line, and finding it by quartering takes up to 16 overflows. Parts now have two ranges: sources by the sizes seen, and hashes on an overflow.

## Figures

56M cells of the standard stream (seed 77), one node of four threads, on a machine with a load of 40 to 50. Each was refused before. One run each.

| Query | Seconds | Processor seconds |
|---|---|---|
| The first 100 cells | 2.6 | 5.4 |
| The top ten cells | 10.0 | 24 |
| The top ten by `src,dst` | 10.7 | 25 |
| The top ten by `dst,port` | 11.1 | 37 |
| The top ten by `dst,port,hour` | Out of time | 60 |

A third of the third query was the merge of threads' tables. Fetching ahead there cut that function's samples from 6,285 to 2,731. The machine was too busy to show the gain in the whole.

## A second check

A model that had not written this compared 144 answers with pandas, row by row, and all were right. Each had more rows than a node of 400 MB keeps.
The data were about 418,000 cells of two sites and none. One source had a third of them, nearly all counts were tied, and a twentieth of the rows were unsure.
It took nine groupings and filters in all four orders, with limits from 1 to 10,000. It ran on one node and on three, with and without a history that had late rows, and no node failed meanwhile.

## What stands in the way

A row takes about 100 bytes in two hash tables, and so 400 ns of cache misses. At that rate the limit of 25 s holds about 30M cells for each thread. Without a source, the time grows with cells times rows. The sketch would mend both for skewed data.
