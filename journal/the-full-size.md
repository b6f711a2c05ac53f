# The full size on 48 machines

## The questions

No run of 0.8.0 held more than 9 billion nonzeros, or 190 million on a machine. The brief's 30 billion put 625 million on each of 48.

1. **Does a machine of four cores, 16 GB and 25 GB of disk hold 625 million cells, and what do its load, its saves and its refresh then cost?** One machine cannot show this beside real links and real neighbours. A quarter of the machines with a quarter of the tensor is the least that can, and it also has the 8 billion cells at which a refresh took 163 s. This runs first, so that the work on speed aims at the right things.
2. **How long do 48 machines take to load 30 billion nonzeros, how fresh is the feed through a refresh, an hour's end and an expiry, and what do the machines wait for?** That runs once the work has landed.

## A quarter of it, before the work

Twelve machines of 4 virtual cores and 16 GB, in three zones with TLS, loaded `--window 7500M --seed 270202` with b3043d74. Their hosts took 6% of the median one's time, and at most 9%, which is far less than in earlier runs. It is one run, of 35 core-hours.

**A machine holds its share easily.** With 660 million cells it had at most 7 GB of memory and 10 GB of disk in use.

**The load was quick, and its last refresh never ended.** All 11.2 billion entries were acknowledged after 879 s, or 1.06M a second for each machine. That included refreshes of 29 s at 0.5 billion cells and 79 s at 2.5 billion. A node sent 64 bytes for each entry, and machines were idle for 29% of the time. We stopped the last refresh, at 7.9 billion cells, after 12 minutes.

| Phase of the load | Runs | Half done, ms | 90% | The last | Computing | Disk | Waiting for other nodes | Own work of the busiest and the median node, ms |
|---|---|---|---|---|---|---|---|---|
| Waiting for the next step | 1,136 | 289 | 297 | 301 | 0% | 0% | 97% | 3, 0 |
| Delivery | 953 | 352 | 428 | 486 | 22% | 0% | 62% | 231, 85 |
| Apply | 953 | 127 | 243 | 318 | 55% | 2% | 0% | 238, 129 |
| A save, or a part of one | 44 | 11,896 | 11,919 | 11,929 | 37% | 1% | 61% | 7,368, 4,389 |
| A quick survey | 317 | 700 | 723 | 742 | 44% | 0% | 54% | 550, 301 |
| A rebalance | 175 | 563 | 609 | 619 | 29% | 0% | 64% | 390, 157 |

What we had planned to mend was not the worst. We had expected the root's lone search, which took 1.3 s here. The log showed these:

- **The core was too coarse to clear anything.** It had 666,000 cells and a grain of 0.44, so the rules of the 2% sent the search to all cells, for 272 s, then 135 s, and then again. No test on one machine is large enough to come here.
- **Other work took a third of the processor** while the version waited: a survey of beacons for 111 s, a full survey for 306 s, and searches for patterns for 187 and 56 s.
- **Nodes were called slow a dozen times in that refresh,** and shed tiles that could not shorten it.

We then restarted all nodes on the same folders with 57b9555e, which has the first mends of the core and the pace. The refresh took 135 s: 31 until the core was searched, 60 for its lift, and 44 for the hosts.

A feed of 1.5M entries/s with 400 readers followed, for 240 s around an hour's end. That is four times the full size's rate for each node. It passed its audit, with no refusal, a p50 of 0.61 s and **a p99 of 4.4 s.** The expiry's refresh took 188 s beside it, and no version waited for that. Three events made the p99:

| Event | Rounds were held for |
|---|---|
| The first large apply after the restart | 3.3 s |
| Two applies as the closed hour's save began | 1.4 and 1.0 s |
| Joining a flush in which 1.6M of 2.6M destinations lagged | 3.1 s, and 1 s to stage it |

## The full size

Forty-eight such machines loaded `--window 30G --seed 270204` with bdda2ca3, each sending its own part with 20 batches of 100,000 in flight. Their hosts took 3% of the median one's time, and at most 20%. The time to store an entry differed about fourfold between the fastest and the slowest.

**45.1 billion entries were published after 27 min 21 s, as 31.9 billion nonzeros.** The target is 20 minutes. No node was left out, and no attempt ended. A node had at most 8.4 GB of memory and 15.3 GB of disk in use, and the fullest held 1.48 times the mean, by its speed.

| | It took | The limit | How the limit was counted |
|---|---|---|---|
| The load, until published | 1,641 s | 470 s | 50 bytes an entry, over 48 links of 100 MB/s |
| Of that, storing entries | 875 s, at 51M a second | | |
| Admissions that waited over 12 s for a save or a move | 454 s | 0 | |
| Refreshes at 1.4, 9.9 and 31.9 billion cells | 42, 119 and 130 s | 1, 5 and 15 s | Seven sweeps of 13 ns a cell on 192 cores |

Half of the senders had finished after 1,408 s, 90% after 1,421, and the last after 1,501.

| Phase of the load | Runs | Half done, ms | 90% | The last | Computing | Sending | Disk | Waiting for other nodes | Own work of the busiest and the median node, ms |
|---|---|---|---|---|---|---|---|---|---|
| Waiting for the next step | 682 | 1,018 | 1,029 | 1,049 | 0% | 0% | 0% | 99% | 9, 0 |
| A part's delivery, beside the last part's apply | 941 | 1,341 | 1,496 | 1,657 | 30% | 1% | 0% | 58% | 1,064, 475 |
| Waiting for that delivery | 977 | 483 | 682 | 1,012 | 0% | 0% | 0% | 72% | 25, 3 |
| Apply | 977 | 177 | 419 | 844 | 41% | 0% | 1% | 0% | 458, 170 |
| Merge | 977 | 52 | 326 | 743 | 16% | 0% | 0% | 0% | 180, 46 |
| A save, or a part of one | 24 | 41,710 | 41,749 | 41,797 | 26% | 1% | 1% | 72% | 23,474, 11,677 |
| A quick survey | 323 | 1,750 | 1,781 | 1,830 | 37% | 0% | 0% | 61% | 1,331, 650 |
| A rebalance | 196 | 1,344 | 1,453 | 1,570 | 13% | 0% | 0% | 80% | 735, 159 |
| The first three refreshes | 3 | 54,493 | 54,513 | 54,523 | 43% | 0% | 0% | 57% | 34,452, 23,174 |

The columns are as in [the earlier tables](where-the-time-goes.md#phases). The median machine was idle for 38% of the load, in programs for 35% and in the kernel for 23%, and sent 71 MB/s.

**Who was last.** No machine was last in more than an eighth of the applies, where two were last in 57% of 0.8.0's steps. The tail is now whichever machine stalls in that part.

**What gave way.**

- **The log's room was [sized by the root's cells](bugs/log_sized_by_the_roots_share.md),** and the root had half to two thirds of an even share. So saves came too early, and wrote 194 GB of unsealed bins beside 167 GB of sealed ones. From the fifth hour on, admissions waited for them.
- **Senders drifted apart** by up to a sixth, which is more than an hour of the stream. So two or three bins were open at once.
- **The refresh at 9.9 billion cells took almost as long as that at 31.9.** It ran beside a seal, and then solved the hosts three times.

That build also skipped a pass over the destinations after a lift, which [was unsound](passes-of-a-refresh.md), and is gone.

### The feed

One more machine then sent 1.5M entries/s for 600 s, with 400 readers. The feed held two full surveys, an hour's end, the seal of that hour, and an expiry with its refresh. **It passed its audit, with no refusal.** The audit took six minutes.

| | It took | Target | The limit |
|---|---|---|---|
| Freshness | p50 0.71 s, **p99 1.52 s**, worst 2.45 s | p99 1.5 s | 0.07 s |
| An acknowledgement | p50 0.41 s, p99 0.86 s | | 0.01 s |
| A read | p50 34 ms, p99 101 ms | | 6 ms |
| The expiry's refresh, at 28 billion cells | 38 s, with no lift | | 13 s |
| Busy cores, of 192 | 43.5, of which 70% in the background | | 0.7 |

| Phase of the feed | Runs | Half done, ms | 90% | The last | The last, p99 | Computing | Sending | Disk | Waiting for other nodes | Own work of the busiest and the median node, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| Waiting for the next step | 1,269 | 255 | 259 | 267 | 678 | 0% | 0% | 0% | 98% | 3, 0 |
| Delivery | 972 | 29 | 34 | 42 | 135 | 10% | 2% | 0% | 73% | 26, 1 |
| Apply | 972 | 8 | 19 | 47 | 279 | 44% | 0% | 1% | 0% | 41, 8 |
| The model's step | 972 | 238 | 242 | 247 | 702 | 12% | 1% | 0% | 85% | 93, 22 |
| Merge | 972 | 5 | 13 | 31 | 114 | 40% | 0% | 0% | 0% | 24, 5 |
| A check, beside the rounds | 12 | 1,400 | 1,405 | 1,420 | 3,972 | 46% | 0% | 0% | 54% | 1,145, 654 |
| A flush, or a check of its hosts | 10 | 2,961 | 2,965 | 2,972 | 9,835 | 25% | 1% | 0% | 73% | 1,831, 761 |
| A quick survey | 286 | 522 | 529 | 548 | 727 | 27% | 0% | 1% | 71% | 438, 137 |
| A save, or a part of one | 5 | 12,079 | 12,085 | 12,093 | 54,198 | 22% | 1% | 1% | 77% | 7,827, 2,699 |

The median machine was idle for 69%. Node 8 was last in a third of the applies, and in writing the seal. The load had given it one of the largest shares, and in the feed it was the busiest machine. No weight changed then, since a move of sealed cells is dear.

**The model's step is still mostly waiting.** It took 247 ms, where 0.8.0 took 363 on a tensor a third as large, and on worse machines. So this run does not show what [hubs](hubs.md) gain. None of the three stalls of the smaller run came again, but a node also had only a quarter of that run's rate.

**A core's lead was again not collected.** During the audit a core led by 1.35 allowances, and its lift on all cells gained nothing, in a refresh of 129 s. We take such a lead for the core's noise. No refit has been run at this size, so that is not shown.

### A second load was no faster

We expected the mended room of the log to save six minutes, and loaded the same machines again with 02b997d9 and seed 270205. **It was behind the first, and we ended it after 1,240 s,** with 36.8 of its 45.1 billion entries acknowledged. The first had 40 billion by then. It had no audit. Both runs together took 217 core-hours.

| | The first | The second |
|---|---|---|
| The refreshes before the last | 42 s, and 119 s at 9.9 billion cells | 40 s, and 102 s at 8.4 billion |
| Entries after about 890 s | 32 billion | 31 billion |
| Saves that sealed a bin | 65 to 156 s each | 96 to 180 s each |

- **A seal takes longer than the next bin takes to arrive.** It writes, codes and checks in a row, and each part awaits the slowest machine. Beside it the same save writes up to 25 GB of bins that are not yet closed. So admissions still wait for saves, and the log's room was only a part of the cause.
- **A machine became slow after its cells were sealed.** Node 11's weight went from 132 to 80 and then to 44, while its host took 26% of its time. It was last in 35% of the applies. Sealed cells were still being moved six minutes later, and one hand-over held the rounds for 51 s, of which 49 were the root's own work. We did not trace that. The load fell to 17M entries/s, so that move had not paid.

## What stands in the way

| Target | Measured | In the way |
|---|---|---|
| The load in 20 minutes | 27, and more | Storing alone is 15 minutes, and the refreshes 5. So saves and moves must cost nothing. A seal would have to overlap its three parts, and weights should stay as they are once a load has sealed cells |
| A refresh of 8 billion cells in 30 s | 102 to 119 s | Both had a lift, and the first ran beside a seal. A refresh of 28 billion with no lift took 38 s. In the last of the load the busiest node worked for 108 s, and the median one for 67 |
| A p99 of 1.5 s | 1.52 s | The model's step has a p99 of 0.7 s, of which nearly all is waiting, and versions are 0.6 s apart |

## One machine

29f7824e and this work ran in turn, three times each, on 32 cores. The newer benchmark drove both, and every run passed its audit. [The manual](../docs/performance.md) has the last comparison, of 49ad20da on a quiet host. This earlier one, of 7dc6420e, met a host that withheld 70 to 1,100 s of processor time from a run.

| | 0.8.0 | 7dc6420e |
|---|---|---|
| `--nodes 3 --window 80M`: thousands of entries/s a core | 159, 145, 211 | 158, 169, 177 |
| Its p99, s | 5.8, 4.6, 1.0 | 8.0, 1.1, 1.3 |
| `--nodes 9 --preload 10M --rate 1M`: p99, s | 4.1, 3.2, 2.0 | 3.6, 1.6, 3.6 |

**We read that as a gain of 6%, and it was the host's noise.** On the quiet host a core does 0.88 of 0.8.0's work, where the target was 1.5. The p99s of 3 to 6 s that we set out to mend did not show there in either release, so they are mostly a busy host's.

The fixes of the 2% and of the hosts' rows had cost 8 to 12%, and those of patterns more. Fewer passes and fewer decodings won some of that back, and versions that come more often spent some again. We have no profile of both releases on the quiet host, so those parts are not measured. In one profile on a busy machine, refreshes and checks of hosts were 514 of 3,300 ns an entry. So even free refreshes would not reach the target, and no other stage is much larger.

A first `ingest` of 72 hours of one real host, on three nodes of one thread, took 7.0 to 7.7 s for 0.8.0's 7.1 to 7.6. With nonnegative factors it took 16.9 to 19.2 s for 16.6 to 19.3.
