# Where the time goes

## The question

One machine runs an hour of the stream in half a minute, on a hundredth of the tensor. So its profile cannot say what a version waits for at full size, or whether the search on a core holds there.
**With 30 billion nonzeros, 1.5M entries/s and 400 readers, which phases make up a batch's freshness, are the machines busy or waiting in them, and who is last? What gives way first under more load?**
48 machines are about the fewest of their kind whose disks hold that tensor.

## The first try never loaded

The machines had 4 virtual cores and 16 GB each, in three zones, with TLS. Their hosts took 0 to 56% of their processor time away, and 12% of the median one's. Three machines of 8 cores sent `--window 30G --seed 270110` as fast as it was accepted. The build was 55b51144 with a timeline.

**In 190 s the cluster took 86M entries and made 14 rounds.** 0.6.0 loaded 63 such machines at 50M a second. So we ended the run, after 18 core-hours.

| Phase | Runs | Half done, ms | 90% | The last | Computing | Waiting for other nodes | The busiest node's own work, and the median one's, ms |
|---|---|---|---|---|---|---|---|
| A refresh | 13 | 13,804 | 13,813 | 13,833 | 7% | 92% | 8,843 and 887 |
| A check | 17 | 1,772 | 1,785 | 1,797 | 5% | 93% | 350 and 99 |
| A round's model step | 14 | 817 | 829 | 841 | 11% | 87% | 258 and 84 |

- **The machines waited for one.** The root searched the core on one thread, and did ten times the median node's work. It was also the leader, and had a third of its time taken by its host.
- **Its search made it look slow.** After 50 s it was left out for keeping all others waiting, which ended the refresh. It came back 40 s later, which ended another.
- **The backlog was not seen.** Senders had 90M entries in flight, but each refresh made the queues refuse them, and the next admission was small. That is [the second state](pace.md), which one machine shows only under a paced feed.

## The second try reached 14 billion

The same kinds of machines and the same stream, on 3f4ea83e, which has the new pace, checks on cores and the one-pass surveys. Every figure is from one run. It took 174 core-hours.
**We stopped the load at 19.2 of its 45 billion entries,** since its refreshes would have taken another half hour. So this is under half of the full size, and no bin expired in it.

| | It took | The limit | How the limit was counted |
|---|---|---|---|
| Loading 19.2G entries, until published | 34 min | 7 min | The senders' three tunnels, at the 45M entries/s that they reached at best. The nodes' cores would need 17 s, at floors of 170 ns an entry |
| The refresh at 10.3G cells | 445 s | 5 s | Seven sweeps of 13 ns a cell on 188 cores |
| Freshness at 1.5M entries/s with 400 readers | p50 0.88 s, p99 1.72 s, worst 2.7 s | 0.07 s | 68 hops of half the least round trip, 2 ms. By default versions are spaced about 1 s apart |
| An acknowledgement | p50 0.63 s, p99 1.33 s | 0.01 s | Ten such hops. It waits for the next version |
| A read | p50 22 ms, p99 103 ms | 6 ms | Six hops |
| Busy cores in that feed | 14.9 of 188 | 0.7 | Floors of 485 ns an entry |

The feed ran for 150 s on 47 nodes and 14.1G nonzeros, with no refusal, and passed its audit. It held no refresh and no full survey.

### Phases

Times run from when half of the nodes had begun, and are means. The shares are of the nodes' time until 90% had finished, and the rest of each row is nodes that were done. Computing includes waits for helpers or for a core.

| Phase | Runs | Half done, ms | 90% | The last | Computing | Sending | Disk | Waiting for other nodes | Own work of the busiest and the median node, ms |
|---|---|---|---|---|---|---|---|---|---|
| **The feed:** waiting for the next step | 228 | 504 | 513 | 519 | 0% | 0% | 0% | 98% | 4, 0 |
| Delivery | 146 | 35 | 45 | 51 | 13% | 3% | 0% | 62% | 23, 7 |
| Apply | 146 | 9 | 28 | 72 | 33% | 0% | 3% | 0% | 66, 8 |
| The model's step | 146 | 192 | 201 | 206 | 13% | 1% | 0% | 81% | 65, 26 |
| Merge | 146 | 2 | 11 | 21 | 16% | 0% | 0% | 0% | 10, 2 |
| A check, beside the rounds | 5 | 996 | 1,006 | 1,011 | 50% | 0% | 0% | 49% | 818, 511 |
| A flush, beside them | 2 | 1,707 | 1,718 | 1,722 | 29% | 1% | 0% | 69% | 1,114, 486 |
| **The load:** delivery | 1,125 | 263 | 300 | 331 | 16% | 3% | 0% | 69% | 177, 48 |
| Apply | 1,123 | 75 | 150 | 278 | 53% | 0% | 1% | 0% | 239, 74 |
| A save | 18 | 20,053 | 20,096 | 20,164 | 28% | 1% | 1% | 69% | 11,476, 5,963 |
| A refresh | 7 | 165,761 | 165,781 | 165,807 | 43% | 0% | 0% | 56% | 127,822, 70,080 |

Whole machines were idle for 77% of the feed, and in the kernel for 13% against 6% outside it. In the refresh of 445 s they were idle for 48%.

**Who was last.** Collective phases end together, so the tail shows in *apply*, and the others then wait for it. In the feed it was node 45 in a quarter of the rounds, and its host took 21% of its time, against 3% for the mean machine. At 5M/s it was nodes 29 and 26, with 32% and 27%.
Work was even, at 1.02 in a round. So the tail is slower machines. In refreshes the root had the most work in five of seven.

### What an entry costs there

Three nodes' profiles gave 8,200 to 10,800 ns an entry in the feed. This is the middle one.

| Stage | ns |
|---|---|
| Messages, wake-ups and all else | 4,570 |
| HTTP, intake and readers. Over half is appending fragments to the disk | 2,330 |
| Rounds and flushes | 1,130 |
| Apply and merge | 870 |
| Checks | 510 |
| Surveys | 320 |
| Delivery, staging and saves | 400 |

**Two thirds is fixed cost for each message and each small write,** which one machine hardly shows. Every stripe is a fragment on every node, and a round is 146 MB.

### What gave way

- **Refreshes were 57% of the load.** They took 38 s at 0.8G cells, 198 s at 3.7G, 102 s at 4.0G and 445 s at 10.3G. Release 0.4.0 took 59 s at 7.8G on fewer cores, so this is a regression. In a worker's samples 17 to 21% was `renumber_column`, and 11 to 19% the MTTKRP itself. Counted from the code, a calm refresh makes about 8 passes, one with a lift 17 and one that settles 40 or more, and each is repeated for every slab of destinations.
- **One machine that answered late was left out three times, and taken back twice.** Each return or exit was a new attempt, and after each the load gave way to a refresh. One exit replayed 2.1G entries, in 58 s. We then stopped that node.
- **At 5M entries/s versions kept coming,** with a model's step of 330 ms. A node was then killed, and the next version came 5.6 s later. But 14 s after that a version waited for 29 s, behind checks of 23 and 14 s that ran beside a survey. We left before this run's audit had ended, so it has no figure for freshness.
- **A full survey took 172 s** beside a save, and one of beacons 166 s beside a refresh.

### What to do, in order

1. Make a refresh few passes, each of which reads a cell once.
2. Keep a load a load through a new attempt, and take a node back only once it has kept pace for longer each time.
3. Find why the first checks after a failure take twenty times as long.
4. Write fewer and larger stripes, and send fewer messages for each round.

## One machine

29e4a275 and 15d209be ran in turn, three times each, on 32 quiet cores. Today's benchmark drove both, and every run passed its audit. It times half a turn of the window, with the work that is owed.

    tidecp bench --server PROGRAM --window 100M --timed-hours 4 --nodes 1 --seed 811027

| | 0.7.0 | 15d209be |
|---|---|---|
| Thousands of entries/s a core | 159, 188, 171 | 267, 214, 270 |
| Freshness p99, s | 1.9, 1.0, 6.7 | 1.0, 1.8, 1.7 |
| The preload, M entries/s | 3.2, 3.6, 3.7 | 4.3, 4.2, 5.7 |
| Peak memory in the timed load, bytes a nonzero | 41, 39, 27 | 39, 43, 43 |
| The same with the preload | 45, 41, 29 | **53, 58, 61** |

So the median is 1.6 times 0.7.0's, against a target of 4. Seven tenths of the time is still background work. The preload's memory has grown by far more than the tenth that is allowed, for a cause that was [traced and removed later](memory-of-a-load.md).

A cold start (`--seed 570113 --preload 10M --rate 1M --seconds 25`) had a p99 of 10.7, 4.0 and 11.2 s, with no refusal. [0.7.0 had](pace.md) 18 to 21 s on that seed.

### After refreshes in few passes, and with patterns

The same two commands, with the new seeds 930118 and 930117, on 29e4a275 and d00b4774. Every run passed its audit.

| | 0.7.0 | d00b4774 |
|---|---|---|
| Thousands of entries/s a core | 200, 165, 171 | 333, 287, 232 |
| Freshness p99, s | 1.02, 1.05, 1.68 | 0.74, 0.71, 0.73 |
| The preload, M entries/s | 3.1, 1.2, 3.8 | 7.7, 5.5, 4.2 |
| Peak memory in the timed load, bytes a nonzero | 26, 28, 26 | **32, 33, 34** |
| The same with the preload | 28, 29, 26 | **32, 39, 36** |
| The cold start's p99, s | 15.9, 22.9, 17.7 | 3.1, 2.3, 3.6 |
| Its refusals | 871, 2,000, 1,037 | None |

The median is 1.7 times 0.7.0's, against a target of 4, and seven tenths of the time is still background work. The host withheld 98 s of processor time from the last run.
Memory is 29% above 0.7.0's by the medians. [With three threads](memory-of-a-load.md#with-patterns) it was 10 to 15%, all of it the patterns', and the rest has not been traced.

### The release beside 0.7.0

29e4a275 and 737b44ec ran in turn on 32 quiet cores, with the new seeds 880501 to 880503. The newer benchmark drove both, and every run passed its audit. The newer build has [the pool of helpers](threads-of-a-refresh.md).
**These runs are smaller than the targets ask.** They time two hours of the window's eight, and nine nodes hold a third of the 300M. On one node 24 to 39% of 0.7.0's work was still owed when the load ended, against 6 to 10%, so the ratio over a whole turn may differ.

| `tidecp bench --server PROGRAM` | | 0.7.0 | 737b44ec | Target |
|---|---|---|---|---|
| `--nodes 1 --window 300M --timed-hours 2` | Thousands of entries/s a core | 161, 191, 158 | 211, 250, 279: **1.55 times** | 4 times |
| | Freshness p99, s | 0.78, 0.83, 0.80 | 0.83, 0.76, 0.76 | 1 |
| | The preload, M entries/s | 5.4, 5.1, 5.4 | 7.4, 7.0, 5.0 | |
| | Peak memory, bytes a nonzero | 14.8, 15.1, 15.2 | **19.3, 20.5, 19.6** | A tenth more |
| | The same in the timed load | 13.6, 12.4, 9.9 | **18.2, 19.9, 19.0** | |
| | Peak disk, bytes a nonzero | 12.7, 12.3, 12.3 | 12.7, 12.4, 12.7 | A tenth more |
| `--nodes 9 --window 100M --timed-hours 2` | Thousands of entries/s a core | 101, 110, 99 | 169, 156, 123: **1.54 times** | 4 times |
| | Freshness p99, s | 1.58, 1.22, 3.26 | 1.13, 1.16, **2.15** | 1.3 |
| | Peak memory, bytes a nonzero | 46, 51, 42 | **58, 58, 55** | A tenth more |
| | Peak disk, bytes a nonzero | 21.9, 22.4, 21.3 | 23.5, 24.2, 23.0 | A tenth more |
| `--nodes 1 --preload 10M --rate 1M --seconds 25` | Freshness p99, s | 14.5, 14.1, 13.3 | 1.14, **3.22, 2.17** | 2 |
| | Refusals | 800, 826, 662 | None | None |
| The same on nine nodes | Freshness p99, s | 7.5, 7.3, 9.7 | **5.78, 2.81, 3.07** | 2 |
| | Refusals | 0, 0, 400 | None | None |

The ratios are of medians. Peak memory is 30% above 0.7.0's on one node, and 25% on nine. `bench/speed/workloads.py` and the ratio to 78933f4 were not measured.

### The stages of the release

This is one profile of 737b44ec over a whole turn of the window. Its four cores were shared with other programs, on a machine that was about five times oversubscribed. The node's own clock gave 3,030 ns an entry.

    ./dev bench stages record FOLDER build/tidecp --window 300M --timed-hours 8 --rate 600k --nodes 1 --threads 4 --seed 880601

| Stage | ns an entry | Estimated floor | What stands in the way |
|---|---|---|---|
| Full refreshes | 853 | 115 for these three rows | Eight hours had 11 refreshes. Passes over all cells are 763, and 269 of that is the lifts' solves of the hosts, each of which a sweep then repeats. The search on the core is only 57 |
| Looks and checks | 195 | | Two thirds was drawing the core, in a profile at 80M. It is drawn afresh each time, and not kept up as cells come |
| Catch-ups, and checks of hosts | 114 | | Most follow a refresh |
| Patterns | 231 | None yet | They are new in 0.8.0 |
| Surveys | 186 | 60 | [Their own page](one-pass-surveys.md) |
| Apply and merge | 212 | 50 | Look-ups of labels and of earlier counts, which for late rows read files |
| Rounds and flushes | 206 | 100 | A row is found and solved in rounds, and again in a flush |
| HTTP, intake, delivery and readers | 190 | 70 | 400 readers are a fixed cost, which this low rate magnifies. No function is a tenth of it |
| Saves | 110 | 50 | Cells are decoded from runs and encoded again as pages |
| Wake-ups, the allocator and all else | 223 | 40 | System calls, of which futexes are the most |
| **All** | **2,518** | **485** | Four times 0.7.0 would be about 1,550 by the node's clock |

**The search costs 1,160 ns against 250, and nothing else is a tenth of the whole.** With a free search the node's clock would still show about 1,600.
A fused sweep was not built. It could save only the repeated decoding and sifting, about a quarter of a refresh, which is under a tenth of the whole. Fewer lifts would save more.
Versions stopped once in that run, for 55 s, so its p99 was 49 s. We did not trace why.

### The highest rate

`bench --window 300M --nodes 1 --threads 28 --timed-hours 6` ran once at each rate on 32 cores, with ef0fe62a's code and the seeds 880401 to 880406. The target is 10M entries/s at a p99 of 2 s.

| Sent, M entries/s | Published | p50 and p99, s | Busy cores | Processor time that the host withheld, s |
|---|---|---|---|---|
| 4 | 3.99 | 0.53, 3.6 | 16.1 | 47 |
| 6 | 4.96 | 13, 41 | 17.7 | 830 |

The runs at 8, 5, 3 and 2M met a limit of 225 s that we had set too low, and gave no figures. From the first two the host also withheld 1,222 and 519 s.
**So no rate above 1.5M/s has been shown to keep 2 s.** At the 4,070 ns an entry of the first row, 10M/s would need 41 cores.

## 0.8.0 on 48 machines

Refreshes now make few passes, and each machine makes its own batches. **How much of the full size do 48 machines load in the half hour that is left for them, how fresh is the feed there, and what do a kill, a silent leader, a zone and a restart cost?** One machine holds a hundredth of that tensor, so it cannot say whether those costs are flat.

The machines were of the same kind, with `--window 30G --seed 270113`. The build was 3bc4bf3a, which lacks the release's last changes to the search and to recoveries. It is one run, of 106 core-hours.
**It held 8.3 to 9.2 billion nonzeros, and not 30.** The whole load would have taken longer than we could keep the machines, so we ended it just after the stream's second hour. No bin expired, and the hour's end fell into the load.

| | It took | The limit | How the limit was counted |
|---|---|---|---|
| Loading 11.65G entries, until published | 14 min, of which refreshes 6 | 2 min | 50 bytes an entry, over 48 links of 100 MB/s |
| The refreshes at 0.9, 4.6 and 8.3G cells | 32, 161 and 163 s | 0.4, 2 and 4 s | Seven sweeps of 13 ns a cell on 192 cores |
| Freshness at 1.5M entries/s with 400 readers, for 180 s | p50 1.01 s, p99 2.01 s, worst 2.6 s | 0.07 s | As above |
| A read | p50 42 ms, p99 156 ms | 6 ms | As above |
| Busy cores, with a save and the end of two full surveys | 19.9 | 0.7 | As above |
| Freshness at 5M entries/s, for 60 s | p50 1.73 s, p99 3.71 s, on 29 cores | | |

Both feeds passed their audits with no refusal. Stored cells and arriving entries were even to 1.03. A third feed met [four faults](recovery-at-any-size.md#on-48-machines), and we had to give the machines back before its audit had ended. So it has times until a version, and no freshness.

| Phase | Runs | Half done, ms | 90% | The last | Computing | Sending | Disk | Waiting for other nodes | Own work of the busiest and the median node, ms |
|---|---|---|---|---|---|---|---|---|---|
| **The feed:** waiting for the next step | 320 | 250 | 263 | 287 | 0% | 0% | 0% | 95% | 4, 0 |
| Delivery | 234 | 67 | 76 | 101 | 5% | 1% | 0% | 81% | 45, 1 |
| Apply | 234 | 6 | 27 | 92 | 29% | 0% | 1% | 0% | 69, 6 |
| The model's step | 234 | 333 | 344 | 363 | 6% | 1% | 0% | 90% | 101, 19 |
| Merge | 234 | 9 | 29 | 70 | 34% | 0% | 0% | 0% | 49, 8 |
| A check, beside the rounds | 12 | 994 | 1,004 | 1,014 | 25% | 0% | 0% | 73% | 558, 253 |
| A flush, beside them | 6 | 3,456 | 3,477 | 3,507 | 14% | 1% | 0% | 84% | 1,675, 437 |
| **At 5M/s:** delivery | 63 | 157 | 178 | 227 | 7% | 2% | 0% | 79% | 130, 3 |
| The model's step | 63 | 579 | 593 | 617 | 8% | 1% | 0% | 89% | 200, 41 |
| **The load:** delivery | 257 | 839 | 982 | 1,140 | 15% | 1% | 0% | 70% | 617, 138 |
| Apply | 258 | 116 | 331 | 706 | 38% | 0% | 0% | 0% | 519, 110 |
| A save | 13 | 28,970 | 28,984 | 29,008 | 19% | 1% | 0% | 80% | 15,185, 5,179 |
| A refresh | 3 | 118,171 | 118,199 | 118,247 | 28% | 0% | 0% | 72% | 94,665, 29,818 |

**The last were slower machines.** Cells were even, and yet the busiest node took three to five times as long for its own work as the median one. Nodes 7 and 25 were last in 57% of the model's steps, and their hosts took 25 and 31% of their time, against 9% for the median machine. Node 7 was also last in two refreshes of three.
Whole machines were idle for 68% of the feed, and for 45% of the second refresh.

**What stands in the way:** every phase waits for its slowest machine, and shares are equal unless a node is slow enough to shed tiles. Shares by measured speed would take up to two thirds off a refresh here. The feed was slower than at 14G, on a smaller tensor. We put that down to these machines, since the median node's own work in the model's step fell from 26 ms to 19.
