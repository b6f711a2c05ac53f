# What a small batch sets off

## The problem

On 16 nodes, a batch of 100 entries just after a load cost 7 MB between the nodes, and 20 MB with ten times the data. The only test counted the bytes of rounds, and left out those that met a refresh.

Counting every byte, second by second, showed far more. At 3 million entries such a batch cost 2 to 4 MB until its version, and then 63 to 68 MB in the next four seconds.
None of that was a check. It was the work that a pause in the stream is taken for, and a lone batch is always followed by a pause.

| After the batch | About |
|---|---|
| Its round | 0.6 MB |
| A full survey | 8 MB, and again after the refresh |
| A save of all rows | 3 MB, and again after the refresh |
| A full refresh, to make the last version exact | 35 MB |
| At times a move of tiles, since 100 entries shake the arriving loads | 4 MB |

## Options

| Option | Verdict |
|---|---|
| Never do that work for a small change | An idle cluster's last version would never be exact, and its log never saved |
| Make the pause longer in proportion to how small the change is | No simpler, and users could not tell when to expect it |
| **The work must be paid for, or wait 10 minutes** (`src/engine/model/upkeep.h`) | Kept. Changes pay with 0.5% of the energy, or with half of that of the weakest component, since they may then deserve its place. 65 MB in 10 minutes is as much as the heartbeats |
| Put off the full survey too | One flow can complete a beacon, and `tidecp findings` waits for that survey. Not done |

A rebalance waits for the same share, or 1,000 entries a worker. Fans no longer count as due in the first round after a full refresh.

## Result

All bytes in the 8 s after a batch, on 16 nodes, for the second and third batch of one run. Heartbeats, about 0.1 MB a second, are left out after the first second.

| Entries stored | Before | With upkeep | And the rebalance | The same with surveys turned off |
|---|---|---|---|---|
| 300,000 | | | 2.1, 2.2 MB | 0.7, 0.7 MB |
| 3,000,000 | 65, 71 MB | 13.7, 13.2 MB | 9.2, 9.3 MB | 0.8, 0.8 MB |

So the model's traffic follows the batch. A full survey still followed the tensor, until [it too was changed](incremental-surveys.md).

`tests/model/test_batch_traffic.py` counts all bytes on three nodes: 0.17 MB, where 0.5.0 took 1.4 MB at the least, and up to 37.
