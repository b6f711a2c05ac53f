# A review of 0.3.0's data path

An independent review covered the changes to `base`, `tensor`, `partition`, `model`, `cp`, `versions` and `engine` since 0.2.0.

## Found

**A large round counted its changes once for each slab** (fixed in 3973c1d, never released). A round unpacks all destinations' rows to
weigh its batch. After that, each [slab](memory.md#a-refresh) saw every row. It took a round or a catch-up in which one worker names more than 64 MiB
of nonzero rows: 524,000 at rank 32, or 131,000 at rank 128. No test had a round that large. With the slab cut to 100 KB, on 4M entries
(`fit_study --batch-entries 40000 --lag-rounds 2 --seed 551`, against 15 sweeps of continued ALS):

| | `--members` | Worst to the refit | Worst error of the fit | Full refreshes |
|---|---|---|---|---|
| Small slabs, before | 3, 17 | 0.983, 0.990 | 0.0089, 0.0060 | 70, 43 |
| Small slabs, after | 3, 17 | 0.995, 0.995 | 0.0021, 0.0020 | 42, 43 |
| One slab | 3, 17 | 0.995, 0.995 | 0.0021, 0.0020 | 42, 43 |

**An idle helper could hold a dictionary's lock** while a rebalance added the labels of arriving tiles (4572c66). We found it by reading,
and saw no stall. Idle helpers still take that lock for an instant to copy its labels, and take the allocator's. A thread cannot leave
the idle class without privileges, so a loop that has begun there ends there.

**The incumbent's estimated fit** can err by more than its uncertainty, so [the margin](refresh.md#measuring-the-incumbent) is now twice that.

## Checked

| What | Result |
|---|---|
| [Clearing the uncertainty early](gate.md#the-uncertainty-closed-it-at-a-billion-nonzeros) | The four streams with slow refreshes in [the studies of the fit](fit-studies.md) were run without it too. The worst ratio was 0.987 and the worst error 0.0035, both ways. |
| The 27 runs of the fit study | Their worst ratios to the promised refit moved by 0.005 at most. The worst of all stayed at about 0.989. |
| A hand-over beside rounds, spreads, expiry, refreshes and checkpoints | Read. A new test has two threads add labels to shared dictionaries. |
| Filters that leave out old time bins | Read. A run is built and searched with the same bound, so a stale one only slows a lookup. |
| Runs in mappings of their own | At most 32,768, half of Linux's usual limit. Later runs come from the allocator. |
| Paced checkpoints | Read. Pacing ends when no entries are pending, and a stalled stream still sends a wave every 3 s. |
| Those folders' unit tests, under the thread sanitizer and under the address and undefined-behaviour sanitizers (4572c66) | No report |
| Three real nodes under the thread sanitizer (4572c66): a join and a removal, a killed leader, and retention | No report. The machine was busy, so the helpers were probably never idle ones. |

`tidecp bench` does not know of retention. With `--retain-hours`, it reports expired sources as missing rows.
