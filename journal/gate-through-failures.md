# The gate through a failure

## The problem

After a restart of all nodes under load, the first version waited for a full refresh. That was seen in two runs of six at 20,000 entries/s. At 100,000 on 40M cells it was six of six:
the cells were back after 2.2 s, and the version came after 5.3 to 6.5 s. At a billion cells a node that refresh takes 110 s.

The gate's books are in the summary, which outlives anything. But what clears them, the *watch*, held rows and changes in every worker's memory. With one worker lost no probe could run,
so the next check was a look, which waited for the heirs' files. With all lost not even a look was allowed. And the first round after a stall is the largest, so it is the one that closes the gate.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Keep room at the gate for a recovery's worth of the stream | At 65M cells all of the room is under a second |
| Rebuild the changes since the last look from the log | They are up to 6% of the tensor, and the log is freed sooner |
| Keep a second copy of the watch | It doubles the changes' traffic, and a restart takes both |
| **Keep the watch's figures, and begin its cells anew** | A few hundred bytes beside the summary |

## Why it is still a bound

The changes since the last look fall into three kinds.

| Changes | How they count |
|---|---|
| Probed before the failure | Their best pattern's norm is added to every later suspect's, as [a rival's is](gate-bound.md#what-a-probe-may-clear) |
| Not probed, and still there. The replay gives the heirs those that the log has | The next probe reads them |
| Not probed, and lost | They stay booked in full. Their size is the books' less that of the changes that are held |

The first probe does not subtract what rounds had made of the second kind, since the rows before those are gone. So it judges a model without those steps, and relies on their having done no harm, as the gate always does.

A change stays with the worker that made it when its tile moves. So a survivor may hold one that the replay makes again, and it would then hide a lost one of the same size. Survivors drop theirs in the lost ranges.

A model from a checkpoint, or from 0.5.0's log, has no figures. It gets a watch that lets no probe gain anything, and so only allows a look.

## A loss of power

The model log was never synced, so a loss of power took the latest rows, and again cost a full refresh.

| Option | Outcome |
|---|---|
| Sync it in each round | Not built. Rows can be recomputed, and each version would wait for every worker's disk |
| Start from the saved model, and look | Not built. Newer labels have no rows in it, and nothing bounds its fit |
| **Sync it every two seconds, and start from the newest version that all workers have** | The ledger still has that version's placement and digest, so it is an ordinary recovery, and rounds redo the rest |

In a quarter of 400 random seeds it served 20 recoveries, and 89 others still lost their rows. It cannot help if a worker or its disk is missing, or if a save, an expiry or a new component fell into those seconds.
Tiny simulated tensors have those all the time. In 23 losses of power on real disks, at 3M to 4M cells, it served 7 and every promise held.

## Measured

On nine machines with a billion cells each, a restart of all with 829 MB of log published after 11.7 s, and a new hour 15 s later did not stall. A restart onto a model with no figures, before the last rule of the bound, had waited 112 s.
