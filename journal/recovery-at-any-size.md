# A recovery that does not depend on what is stored

## The problem

[On 63 machines](a-day-of-the-feed.md#the-whole-day) a restart of all took 207 s. Opening the files of 24 hours was 80 s of an attempt, one machine then failed, and the second attempt began from nothing.
On one machine, a failover's first version was followed by a second stall of up to 6 s.

## A restart defers the old hours

A failover already [left cold periods for later](failover.md#cold-periods). It checks the rest against the latest version, with the totals that the workers count after each save. Those lived only in memory, so a restart had none.

| Where the totals outlive a restart | Outcome |
|---|---|
| Nowhere: check only once all is back | Rejected on paper. The first versions would rest on unchecked cells |
| In the ledger, with each save | Not built. It needs a record, would not serve in mid-upgrade, and does not say which hours get late rows |
| In the root's model log | Not built. The root learns of others' late rows a version late, and a miss costs the opening of everything |
| **In every worker's model log, with when it last changed each period** | Kept. A restarted worker then knows what a survivor does, so there is no new case. Without that log the rows are lost too, and a refresh needs all files anyway |

A lone node now defers too. Other nodes' files are deferred with their period. While a share lacks old hours it counts as of unknown size, or the leader would take the tensor for small.
The background restores six periods at a time, newest first.

## A second failure

A worker keeps a snapshot of its cells after the checkpoints, after the replay, and after each six old periods (`engine/attempt/rebuilt.h`). The next attempt leaves those tiles with it, and replays the log only for the others.
If a node has joined meanwhile the tiles are dealt anew, since it may be needed for its memory.

| Option | Outcome |
|---|---|
| Let a restore run on when its attempt ends | Rejected on paper. It may wait for the node that has just failed, and the next attempt waits for it |
| Resume a replay halfway | Not built. Each member reads its own deliveries, so the stripes come in no order. A replay is bounded by the log |

**A wrong guess.** The test's second failure lost its rows, and we began to build their copying after a restart. That exists, and takes a quarter of a second. The test had struck after 20 ms.

## The second stall

While files were lacking, a probe was given no cells, and scouted only the changes since the failure. It had to add the norm of the best pattern that it had dropped, so its debt was most of the allowance.
The look that every recovery makes due then took 2 to 3 s with almost no room at the gate. And a due look that could not be taken yet called for a full refresh.

But the open bins are restored first, so the probe now scouts them whole, as it does at any other time. The look decides about the refresh. The gate's figures outlived a failure [already](gate-through-failures.md),
and a core is drawn anew for each check, so neither needed keeping.

    bench/failover.py --nodes 3 --threads 1 --preload 48000000 --hour-entries 3000000 --rate 40000 kill:1 freeze:1:leader restart:all

| At 34M nonzeros, one run each on 4 busy cores | The probes' debt, in allowances | Now | Worst freshness, s | Now |
|---|---|---|---|---|
| A follower is killed | 0.86 to 0.91 | 0.06 to 0.07 | 2.4 | 1.3 |
| The leader is stopped | 0.41 to 0.43 | 0.17 to 0.20 | 2.4 | 2.1 |
| All restart | 0.96 to 1.00, which closed the gate | 0.09 to 0.18 | 3.7 | 2.7 |

## Four times the hours

The same command with four times the preload, one run each:

| Seconds, at 16 hours and at 64 | First version | Worst freshness | Old hours restored |
|---|---|---|---|
| A follower is killed | 1.35 (with 26 MB of log, not 2), 1.11 | 1.3, 1.1 | 1.7, 2.8 |
| The leader is stopped | 1.88, 2.42 | 2.1, 2.6 | 2.4, 4.9 |
| All restart | 2.71, 3.45 | 2.7, 3.4 | 3.5, 5.9 |

The restart's files took 0.48 and 0.51 s. What grew were the bins that are not sealed, from 0.72 to 1.37 s, and we did not trace why. The machine's load was 40 to 95.
On 32 hours, deferring alone took a restart's rebuilding from 1.05 s to 0.53 and 0.54. These hours have few labels, so the full feed should gain far more.

Nine processes with 17M nonzeros shared the same cores. A zone with the leader, or four nodes with the leader, were stopped seven times in all. The first version always came within 2 s.
The worst freshness was 2.4 to 3.7 s five times, **but 10.4 and 12.1 s in the other two.** We have no logs of those. The benchmark gives a request 10 s, so one that waits at a node is the first suspect, and a full refresh behind a closed gate the second.

## What a restart spends on rows

A tensor with the full feed's labels had 80 MB of rows a node. Its profile had 26% in reading the model log, which was often read twice, and 22% in a node fetching its own rows by encoding and decoding them.
The log is now read once, and rows that are here are shared. We did not time that change by itself. The rows still go to their backup twice, once as the old version's copy and once ahead of the new.

With [the open bin saved as a chain](chained-saves.md), most of it was restored only after all files. Each period now takes its own overlays as soon as it is there. That was not timed either.

## A bug that this found

An overlay may repeat counts that have not changed. After a recovery those lay in memory above their file, so the period seemed scattered. Sealing it again gave the very same file, which the swap then skipped, and so every save sealed it again.
One simulated seed saved 22,000 times. A file now counts as new if its stamp is.

## Counts that a save has made stale

A node died 0.1 s after a save had ended, before the periods were counted again. The check then failed, and the heirs opened all 20 periods. We take it that a late row had gone only to the lost tiles, and the save had taken it out of the log.
A failed check now opens the newest cold period, and then the next two, before it opens all. `Sealed.TheFirstVersionAfterAFailure…` met that moment at f782c57a, where it fails without this change and passes with it. No test aims at that moment.

## What stands in the way

- **The hours that get late rows are still opened first.** That is three or four, and an heir fetches all their keys: 35 MB a file at the full feed. Exact counts need each late row's old count, and a look-up by key that binds no labels does not exist.
- **The rows' sums do not outlive a failure.** The first flush with all cells solves all hosts again, beside the rounds, and a look is made due.
- **Until the old hours are back,** queries wait, nothing is saved, and a gate that only a look can open stays closed. That time still follows what is stored.
- With fractions for counts, or when the check keeps failing, everything is opened first.
- Tiles go home only when their node returns, as before. None of this has run on separate machines.

## On 48 machines

One run of 3bc4bf3a had 9 billion cells in three zones, under 1.5M entries/s. Each step's time is its slowest node's, and the steps overlap. **All four faults missed their targets.**

| Seconds | Until the attempt | Rows | Unsealed bins | Files | All, with the log | Until a version |
|---|---|---|---|---|---|---|
| A node is killed | 0.2 | 0.6 | 1.0 | 4.4 | 4.8 | 6.3 |
| The leader is cut off | 1.5 | 0.6 | 0.9 | 5.2 | 5.9 | 10 |
| A zone is cut off for 40 s | 2.5 | 1.5 | 6.9 | 29 | 42 | 60 |
| All restart | 3 | 0.5 | 11 | 38 | 39 | 49 |

So the files of the hours that get late rows are the largest part of each, as was feared above. In the last two, most machines were idle for the second half.

- **The restart waited for two nodes,** which each kept over two cores busy until nearly the end. They were the two that had been killed and cut off, and had since been filled by moving tiles. No hour had been sealed again.
  We infer that their tiles lay in many other nodes' files, of which each is read in by itself, with its labels. The restart has no debug log to prove that. Sealing those hours again after a node is refilled would mend it.
- **The zone's busiest machines at the end had each lost two cores to their host.** The log does not name the slowest heir. The replay of 3.3 GB can be only three steps ahead of the slowest restore, so 9 s of it came afterwards.
- **The zone's return ended the attempt** 6 s after its recovery, before it had published. The next had nothing to rebuild, and took 10 s for the backlog.
