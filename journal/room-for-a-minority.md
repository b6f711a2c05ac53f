# Room for any minority, and nodes of unequal size

Release 0.6.0 replaced the estimate and the reserve below with [prices and budgets](memory-budgets.md).

Five bugs had two causes. Room was kept for one failed peer, where the promise is any minority. And what the tensor takes was known only to the
nodes that held it, so the knowledge was gone just when it was needed: after their crash, or a restart of all.

## The reserve

A node plans for an even share among the nodes that outlast a largest minority, less those that get no tiles (`fewest_heirs`).
[We had rejected that](memory-limit.md#the-choice) for its cost. The other way was to publish without the lost tiles' older bins. But two lost neighbours
lose rows, that calls for a refresh, and a refresh needs every cell.

| Nodes | The reserve, before | Now | Cells that fit, of before |
|---|---|---|---|
| 1 to 4 | 1, 1, 3/2, 4/3 | The same | All |
| 5 | 5/4 | 5/3 | 75% |
| 9 | 9/8 | 9/5 | 63% |
| Very many | 1 | 2 | 50% |

The last column is by the formula, and not measured.

## The record

The leader adds up what the owners report, and writes a `Sizing` record when that has changed by a sixteenth. `cluster/leader/capacity.cc` decides from it,
and from each node's limit, who gets no tiles and whether survivors may take over. A node that recovers takes its expected share from it.

The record has a second figure: the room that the nodes planned with when none was last full. An estimate can pass the limit after the last batch was taken, since a
later refresh teaches a greater rise. Survivors that kept the room go on all the same. Those that never did, like a full pair that a small node joins, wait.

## Small members

The leader spares a node if the others can hold more without it, and the tensor does not fit with it. `SparingAttempt` records that, and a version
lists only the other workers. So the ring of backups skips a spared node, and no reader had to change.

If only one node has tiles, a version's rows have no second copy in memory. They are on that node's disk, as in a cluster of one, and get 503 while it is down. We did not let
a small node back them up for as long as they fit, since rows grow within an attempt.

Nobody is spared until the whole cluster speaks protocol 5, and the old reserve decides about survivors until then.

A small node that joins between the first version and the first measurement is spared too, since that version may be of any size.
A test whose joiner came within a second of the load once saw it get tiles. That cause is from reading the code.

With no measurement, an earlier test wanted a node of 800 MB spared beside two owners of 1,000. That is the worse choice for any tensor that the two can hold. It takes at most 2,000 MB,
so an even third fits in 667. After a failure the three have 1,600 MB, and the two alone 1,000. So `capacity_test.cc` has the bound at 667, and checks both sides of it.
