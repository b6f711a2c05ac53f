# Row traffic

## The problem

A member needs the rows that its cells name, and an owner needs the partial MTTKRP rows of everyone
who names its rows. A dense row at rank 32 is 128 bytes, and a sweep at the target size would ship
hundreds of MB a node. The budget is 1 KB an entry for all traffic.

## Rows are almost all zeros

After 19 million entries of the standard stream at rank 32:

| Entries dropped below this energy | Sources that are all zero | Nonzeros a source | Destinations that are all zero | Nonzeros a destination |
|---|---|---|---|---|
| 1e-9 | 79% | 1.03 | 66% | 1.55 |
| 1e-6 | 92% | 0.54 | 73% | 0.58 |
| 1e-4 | 92% | 0.53 | 89% | 0.14 |

The fit was the same to four places. A high floor would wipe out the first row of a host that joins
a long-running pattern, whose energy is one cell's over the number of hours. So the floor is 1e-8, and
most of the work is done by a second rule: an entry under 1e-4 of its row's largest energy goes too.
The owner applies both after each solve, so all copies agree. The same zeros let the kernels skip most
of each product.

## Named rows against a broadcast

Keys travel once for each round or refresh. After that, a row is its distance from the last row sent,
a mask and its nonzeros, and rows of zeros are left out. The alternative sends every solved row, dense
and with its key, to every member (79ac2db, removed in c9478dd). Bytes an entry between the threads of
`fit_study --entries 1500000 --batch-entries 100000 --members N`, which leaves out framing:

| Members | Rounds: named | Broadcast | Refreshes: named | Broadcast |
|---|---|---|---|---|
| 4 | 8 | 256 | 55 | 981 |
| 16 | 25 | 1,271 | 181 | 4,721 |
| 64 | 44 | not run | 262 | not run |

A broadcast grows with the team. Named rows level off, since an entry names one row a mode however
many members there are.

## Merging at the relays

Traffic was still 1,400 bytes an entry on 1,000 nodes. A temporary counter for each kind of message
showed that destination rows in refreshes were 58% of all bytes on 300 nodes. The log was 4%, and R x R
sums 5%. Those rows held about ten floats each, so zstd took only 3% off a part. It took 29% off a
relay's bundle of solved rows, because many members name the same rows.

So the relays now take part (`cp/junction.cc`, 3dc7dfe). A relay asks once for a row that its grid row
names, and sums their partial rows. Both ends of a hop also know which modes they have rows of in
common, so the rest cost no message. Refreshes of up to 256 members stay direct, where a byte travels once.

| Messages a node sends in a round, on 32 nodes | Before | After |
|---|---|---|
| Entries, keys, first rows, destinations and ports | 62 | 62 |
| Sources and hours, partial and solved | 31 | 6 |

All traffic went from 1,178 to 573 bytes an entry on 300 nodes, and from 811 to 531 on 32. Those are single
runs whose refreshes differed in number. Between the two on 300 nodes the scouts also moved to a sample of
the cells, so the relays earn only a part of that gain. Rows of 16-bit floats would halve the solved rows
again, but change the model, and were not tried.

## Steps

A round is nine exchanges and five sums: keys, rows, the batch's totals, and then for each mode
partial rows, solved rows and a sum. Each mode's sum is three R x R matrices, 24 KB at rank 32, which
an inner node of the tree would carry sixteen times. Most are symmetric, and components that share no
hosts make them sparse, so they go as a masked triangle.

Above 256 members a row passes three relays, each of which merges. [Its phases](thousand-nodes.md#where-a-round-of-27-s-went) were timed there.

A full refresh takes about 70 steps. Below 500,000 cells it is cheaper to gather the tensor on the
root, and that also lets a small tensor afford hundreds of sweeps.
