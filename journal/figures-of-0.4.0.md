# The figures of releases 0.4.0 and 0.5.0

These are the runs that the manual of 0.5.0 reported, on the standard stream at rank 32. **None is of a later release,** and the targets and commands are those of the time.
[Performance](../docs/performance.md) has today's figures.

## Release 0.5.0 beside 0.4.0

**Every other figure on this page is from release 0.4.0, or older where it says so.** Release 0.5.0 holds versions back for a
[stricter gate](../docs/model.md), which costs the most of its fixes.

    tidecp bench --quick
    tidecp bench --window 300M --nodes 1 --threads 8 --readers 20

The first is three nodes and 51 million nonzeros at a million entries/s, and the second one node and 305 million at 1.5 million. Both ran on one virtual machine
of 32 AMD EPYC cores. The releases ran in turn, three times each, and every run passed its audit. Each cell is the range of the three. 0.5.0 was timed at cf28a38.
The host kept the processors waiting for 75 to 453 s of a pair of runs.

| | 51 million: 0.4.0 | 0.5.0 | 305 million: 0.4.0 | 0.5.0 |
|---|---|---|---|---|
| 1,000 entries/s for each busy core | 170-199 | 95-109 | 356-473 | 284-347 |
| Freshness p50, s | 0.65-0.67 | 1.3-2.0 | 0.42 | 0.45-0.51 |
| Freshness p99, s | 1.0-1.9 | 1.9-4.8 | 0.72-0.74 | 1.2-2.6 |
| Refreshes | 10-12 | 15-23 | 5-6 | 52-55 |
| Preload, million entries/s | 4.3-5.5 | 3.3-4.0 | 5.8-7.2 | 4.3-5.2 |

## Fifty million nonzeros

    tidecp bench --server PROGRAM --quick --nodes 1 --threads 8
    tidecp bench --server PROGRAM --quick --nodes 9 --threads 2 --rate 500k

The steady state on one virtual machine of 32 AMD EPYC cores. The releases ran in turn, three times each, and every run passed its audit. Each cell is the range of the three.
The host kept the processors waiting for up to 28 s of a pair of runs.

| | One node: 0.3.0 | 0.4.0 | Nine nodes: 0.3.0 | 0.4.0 |
|---|---|---|---|---|
| 1,000 entries/s for each busy core | 131-141 | 350-392 | 50-52 | 60-84 |
| Freshness p50, s | 0.17-0.26 | 0.41-0.42 | 0.09-0.11 | 0.64-0.86 |
| Freshness p99, s | 1.8-3.8 | 0.71-0.72 | 0.4-0.7 | 1.4-1.6 |
| Peak memory, bytes a nonzero | 77-88 | 36-37 | 124-131 | 74-88 |
| Peak disk, bytes a nonzero | 14-15 | 7.5-8.1 | 21-23 | 14-16 |
| Bytes between nodes for each entry | | | 373-386 | 149-159 |
| Reads p50, ms | 0.9 | 0.7 | 2.8-3.2 | 5.7-6.2 |
| Preload, million entries/s | 2.0-2.5 | 4.6-6.1 | 2.1-2.3 | 3.2-5.9 |

Versions now come as seldom as `--freshness-seconds` allows, which is why nine nodes are less fresh than in 0.3.0.

## A billion nonzeros

The steady state beside release 0.3.0: an 8-hour window of 1.015 billion nonzeros, 1.5M entries/s and 400 readers, timed for
127 s across one sealing and one expiry. Today's `tidecp bench` drove both releases, and every run passed its audit.

    tidecp bench --window 1G --nodes 1 --threads 6

    tidecp node --dir DIR --host 0.0.0.0 --advertise NAME --peers ... --credentials KEYS --retain-hours 8
    tidecp init --url URLS
    tidecp generate --url URLS $(tidecp bench --window 1G --plan) --batch-entries 100k --copies 4 --copy I
    tidecp bench --url URLS --window 1G --from 1423.5M --digests DIGESTS

The one node shares a virtual machine of 8 AMD EPYC cores and 32 GB with its load. The nine each have one of 4 cores and 16 GB, and
a tenth with 8 cores sends and reads. Their links use TLS, through tunnels whose processor time is not counted. Machines of one size
can differ twofold in speed, so compare the columns "0.3.0" and "0.4.0", which ran on the same machines, once each.

0.3.0 was preloaded by `tidecp generate` with `--bulk-load`, finished its checkpoints, and was restarted without the flag. Today's
nodes went straight from the preload to the timed load.

| One node | 0.3.0 | 0.4.0 | 0.4.0, under a cap of 9 GB on another machine | Target |
|---|---|---|---|---|
| Entries/s for each busy core | 248,000 | **525,000 (2.1x)** | 518,000 | 5x: missed |
| Freshness: p50, p99, worst, in seconds | 1.4, 69.1, 70.8 | 0.42, 0.70, 0.75 | 0.43, **2.6**, 6.4 | p99 1 s |
| Peak memory, bytes a nonzero: timed, and with the preload | 15.7, 18.3 | **7.7, 7.8** | 7.3, 7.3 | 7: missed |
| Peak disk in the timed load, bytes a nonzero | 10.4 | 5.1 | 5.2 | |
| Reads: p50, p99, in ms | 1.3, 98 | 1.3, 31 | 1.3, 32 | |
| Preload, entries/s | 3.4M | 5.4M | 5.5M | |

| Nine nodes | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|
| Entries/s for each busy core | 126,000 | **274,000 (2.2x)** | 5x: missed |
| Freshness: p50, p99, worst, in seconds | 1.6, 14.9, 16.2 | 0.93, 1.6, 3.3 | p99 2 s |
| Peak memory, bytes a nonzero: timed, and with the preload | 19.5, 21.5 | **9.4, 9.7** | 7: missed |
| Peak disk in the timed load, bytes a nonzero | 19.9 | 10.2 | 16 |
| Bytes between nodes for each entry | 297 | 96 | 100 |
| Balance, max/mean: stored, in a round, and of background work | 1.02, 1.02, 1.09 | 1.02, 1.02, **1.39** | 1.10, 1.25, 1.25 |
| Reads: p50, p99, in ms | 18, 176 | 14, 113 | |
| Preload, entries/s | 5.3M | 7.0M | As 0.3.0 |

- Memory is resident memory, without the page cache. The cap is a control group's, which counts the cache, and is 8.9 bytes a nonzero. The node was not killed, but it refused
  893 times in the timed load, since it [keeps room](../docs/operations.md) for a refresh. No lower cap was tried.
- One node of 0.3.0 fell behind and refused batches, which makes its rounds larger and cheaper. Its disk had 24 GB free, and it also refused in the preload.
- The machines' speed varies. Builds of the last half hour before this one gave 631,000 on the same one node, and 289,000 on the same nine.
  [The journal](socket-to-store.md) has those runs, and where an entry's time goes.
- The balance of background work was not measured again on those machines. With nine nodes on one machine and 300M nonzeros, [it has since gone](bugs/K32.md) from 1.30 to 1.17.

### One pipe

    tidecp generate --entries 1708.2M --hours 9 --from 1613.3M --to 1673.3M -o next.csv
    cat next.csv | tidecp ingest --url URLS -

That sends the stream's next 60M rows to the clusters above, with no readers. One node takes **2.4M rows/s**. The nine take **0.9M**, and so miss the feed's
1.5M: a log has one batch of up to a million rows in flight, and each took about a second to be acknowledged.

### Faults on the nine nodes

Nine other machines of 4 cores and 16 GB, under the same load. Each figure is one run that continues the stream, and every run passed its audit.

    tidecp bench --url URLS --entries 9110.4M --hours 48 --from END --preload 0 --rate 1.5M --seconds S --readers 400

The billion has `--retain-hours 8` here and on the nodes, and the larger tensor has no retention. A node gets SIGKILL 37 s into the load, with 0.5 to 0.9 GB of log, and loses its folder.

| Seconds | 1.0 billion nonzeros, 8 hours | 2.3 billion, 17 hours | Target |
|---|---|---|---|
| A follower is killed: the worst freshness | 4.4 | 3.4 | 5 |
| To notice it; to resume rounds; to have all its bins back | 0.4; 2.7; 4.5 | 0.4; 2.3; 5.6 | |
| The leader is killed: the worst freshness | 4.4 | **5.2** | 5 |
| To notice it; to resume rounds; to have all its bins back | 1.1; 2.8; 4.4 | 1.3; 3.4; 7.9 | |

A machine that goes silent takes 2.3 s to notice, and batches that were sent to it wait for their sender's patience.

| Event | Result | Target |
|---|---|---|
| All nine get SIGTERM in turn, at a billion | It took 171 s, at 13 to 27 s a hand-over. The p99 freshness was 1.57 s, against 1.55 s in calm, and the worst 2.0 s. No read got an error reply, and a pinned factor kept its bytes. Stored max/mean was 1.03 half a minute later | 1.5 times calm |
| All are killed under load at a billion, and start again a second later | The latest version's rows were readable after about 3 s. Rounds resumed after 18 s, and all bins were back after 27 s. Batches were refused meanwhile, and the worst freshness was **39 s** | Readable in 15 s |
| The same when idle at 2.3 billion, with retention newly on | Readable after about 3 s. All bins were back after 18 s, and the old hours had expired within 37 s | Readable in 15 s |

[The journal](arrears.md) has the phases, and a run with a frozen node. `bench/lost_node.py` and `bench/restart.py` cause these faults in a cluster of `tidecp up`.

## Separate machines

The full load, 30 billion nonzeros, on 32 nodes with 64 cores and 256 GiB in all. Each node has a virtual machine of 4 AMD EPYC cores and 16 GiB. **The preload used all of those.
Each node was then restarted on two of the processors, in a control group of 8 GiB**, which counts the page cache. Links use TLS, and run through tunnels that may use the other two processors.
Machines of 8 cores send and read. The machines' speeds differ by up to twofold, and each figure is from one run.

    STREAM="--entries 51193800000 --hours 9"       # from: tidecp bench --window 30G --seconds 1200 --plan
    tidecp node --dir DIR --host 0.0.0.0 --advertise NAME --peers ... --credentials KEYS --retain-hours 8
    tidecp generate --url URLS $STREAM --to 42600M --batch-entries 100k --concurrency 75 --copies 8 --copy I
    taskset -c 0,1 tidecp node ... --threads 2     # in the control group
    tidecp bench --url URLS $STREAM --retain-hours 8 --from 44653500000 --preload 0 --rate 1.5M --seconds 1200 --readers 400

The preload of 42.6 billion entries took 54 minutes, with two restarts. It ran at 22 to 26M entries/s after the second. Runs with faults sent the next two billion.

Then came 20 minutes at 1.5M entries/s with 400 readers, in which the tensor went from 31.7 up to 32.2 and down to 28.9 billion nonzeros. They held a sealing, an expiry, two full refreshes
and five checkpoints. No batch was refused. The cell count, digest and fit passed the audit: the fit was 0.3372, and 0.3376 recomputed.

| | Measured | Target |
|---|---|---|
| Freshness | p50 1.1 s, **p99 2.0 s**, worst 2.6 s | p99 3 s |
| Busy cores | 14.6 of 64, or 103,000 entries/s each. Calm seconds take 7.5 | |
| Memory for each nonzero at the end | 5.2 bytes, and 6.5 at the peak, without the page cache. With it, the control groups peaked at 6.2 to 7.7 GB of 8.6 | 7 with the page cache: no cap that low was tried |
| Disk for each nonzero | 10.0 bytes at the end, and 12.3 at the peak | 16 |
| Traffic between nodes | 182 bytes an entry. Calm seconds take 50 | |
| Balance, max/mean | 1.03 stored, 1.04 in a round, and 1.44 in background work | 1.10, 1.25 and 1.25: the last is missed |
| Reads | p50 15 ms, p99 66 ms | |

A [survey of all cells](../docs/findings.md) takes most of the cores for about two minutes, and comes about twice an hour. None fell into this run. Fewer or smaller machines were not tried.

| Fault, under that load | Result | Target |
|---|---|---|
| A machine is destroyed, on a slightly older build | Worst freshness **11.8 s**, with a log of half its greatest length | 10 s: missed |
| Its replacement starts | Redundancy is whole after 3.6 minutes | 15 minutes |
| Two machines are lost, 10 s apart | Worst freshness 27.5 s, with a log near its longest. The other 30 carried the load, and the audit passed | |
| Two nodes are restarted in turn with SIGTERM, on the older build | p99 4.5 s. They handed over in 102 and 161 s, so all 32 would take over an hour. Six of 144,000 reads got an error reply | p99 5 s, and no failed read |
| All nodes are killed and started | The next version comes after 165 s | |

[The journal](full-load.md) has the load's course, and the other runs.

## A thousand nodes

Six nodes of one thread on each of 167 virtual machines, with 2 AMD EPYC cores and 8 GB. Another with 8 cores sends and reads. Links use TLS, and run through tunnels on
the nodes' own cores. Each figure is from one run, shortly before the release. Since then surveys have become rarer at this size, and a needless second election after a partition was mended.

    tidecp node --dir DIR --host 0.0.0.0 --advertise NAME --peers ... --credentials KEYS --retain-hours 8 --threads 1 --memory-limit-mb 2500
    tidecp generate --url URL $(tidecp bench --window 1G --plan) --batch-entries 100k --concurrency 20 --copies 60 --copy I
    tidecp bench --url URL --window 1G --seconds 130 --readers 100 --from 1423.5M

The timed load is 1.5M entries/s on a billion nonzeros. It held a sealing, an expiry, a full refresh and the first 30 s of a save, and passed the audit.

| | Measured | Target |
|---|---|---|
| Freshness | p50 4.5 s, **p99 9.7 s**, worst 10.7 s | p99 3 s: missed |
| Reads | p50 127 ms, **p99 1,018 ms** | p99 300 ms: missed |
| Balance, max/mean | 1.04 stored, and 1.19 in a round | 1.10 and 1.25 |
| Traffic between nodes | 877 bytes an entry; the busiest node 4.1 MB/s in rounds | 1,000 and 5 |

Then a partition cut off 499 nodes with the leader, 12 s into this load, which went to nodes of the majority:

    tidecp bench --url URLS --entries 1708.2M --hours 9 --retain-hours 8 --from 1618.5M --preload 0 --rate 200k --seconds 30 --readers 0 --patience 300

**Publishing resumed after 93 s**, against a target of 30. Nothing was lost: every batch was covered, and the cell count and digest were right.

Release 0.3.0 had a p99 of 5.3 s and resumed after 65 s. That was on 200 machines, with the classic stream and no retention, and the two releases have not run side by side at this size.
A load into so many nodes needs more than 31M entries in flight, or each round waits for a refresh. [The journal](thousand-nodes.md#release-040) has the traces.

## Other loads

    python3 bench/workloads.py path/to/0.3.0/tidecp build/tidecp --logs LOG_FOLDER

One node of six threads shares a virtual machine of 8 AMD EPYC cores with the load. The two releases ran one after the other, once each, for 13 to
20 s after a preload. Repeats of one case differ by up to a fifth, and by more for the real logs. These tensors are small, so a node's fixed
costs weigh more than in the steady state above.

| Load | Nonzeros | Entries/s | 1,000 entries/s a core: 0.3.0 | 0.4.0 | Ratio | p99, s: 0.3.0 | 0.4.0 | Peak memory, GB: 0.3.0 | 0.4.0 |
|---|---|---|---|---|---|---|---|---|---|
| Rank 32 | 41M | 500k | 102 | 292 | 2.9 | 2.7 | 0.7 | 3.3 | 1.2 |
| Rank 16 | 41M | 500k | 131 | 301 | 2.3 | 1.4 | 0.7 | 3.0 | 1.2 |
| Rank 128 | 20M | 200k | 47 | 56 | 1.2 | 6.9 | 0.8 | 3.5 | 1.7 |
| No retention | 45M | 500k | 128 | 320 | 2.5 | 0.5 | 0.7 | 3.5 | 1.2 |
| 5-minute bins | 30M | 300k | 68 | 137 | 2.0 | 0.3 | 0.7 | 2.1 | 1.0 |
| A backfill into old hours | 47M | 500k | 110 | 257 | 2.3 | 1.5 | 0.7 | 3.5 | 1.3 |
| One destination with half of the flows | 40M | 500k | 108 | 267 | 2.5 | 2.1 | 0.6 | 2.5 | 1.2 |
| A flood of spoofed sources | 10M | 100k | 28 | 41 | 1.5 | 2.3 | 0.6 | 4.9 | 2.4 |
| Real logs, at many sites | 6M | 300k | 72 | 61 | **0.8** | 1.7 | 5.0 | 2.0 | 1.5 |
| Real logs, over many months | 6M | 300k | 108 | 112 | 1.0 | 0.8 | 1.2 | 1.3 | 1.0 |
| Three hosts' logs, at many sites | 8M | 300k | 85 | 104 | 1.2 | 1.4 | 3.3 | 2.1 | 0.9 |
| Three hosts' logs, over many months | 8M | 300k | 116 | 98 | **0.8** | 0.8 | 1.8 | 1.2 | 0.7 |
| A generic tensor of 3 modes | 12M | 300k | 98 | 144 | 1.5 | 1.4 | 1.6 | 1.0 | 0.8 |
| A generic tensor of 5 modes | 12M | 300k | 80 | 113 | 1.4 | 1.6 | 2.1 | 0.7 | 0.8 |

**The loads in bold are slower than in 0.3.0.** On real logs, [escapes](../docs/model.md) hold back versions for seconds, and the first of those loads fell behind.
Its fit is 5% higher, so 0.3.0 breaks the fit promise there. The others' is 1-3% higher. Two other runs of the first two gave 65,000 to 69,000 and 84,000 to 115,000 entries/s a core, so the second can be slower too. The rows of three hosts are from a slightly earlier build.
A new tensor is slower too: `tidecp bench --nodes 1 --preload 100k --rate 100k --seconds 5` gives 49,000 entries/s a core at a p99 of 1.0 s, and 0.3.0 gives 69,000 at 0.6 s.
The generic tensors have 2,880 labels in their last mode.
[The journal](other-loads.md) has the profiles and all runs.

The first eight are [generated](../docs/benchmark.md), with 400 readers, and all but one keep 8 hours. The others have no readers and no
retention. The real logs are 72 hours of one host, from Active Countermeasures' RITA test data, and three hosts' from Stratosphere Laboratory. `bench/fit_streams.py` enlarges them.

| A backlog of 120M entries, into an empty cluster | 0.3.0 with `--bulk-load` | 0.4.0, with no flag |
|---|---|---|
| One node of six threads | 45 s, 4.1 GB | 23 s, 1.4 GB |
| Three nodes of two threads, with `--nodes 3 --threads 2` | 49 s, 4.6 GB | 29 s, 1.7 GB |

## A full refresh

    build/fit_study --hours 9 --retain-bins 8 --lag-rounds 2 --threads 2 --checks 0 --seed 921 --verbose FLAGS

A refresh alone, with no cluster, on an 8-core AMD EPYC virtual machine. Each is one run. [The journal](core.md) has what each step gained.

| Tensor | `FLAGS` | Processor seconds | Memory that it adds |
|---|---|---|---|
| 210M cells, at an expiry | `--entries 343000000 --preload 304000000 --batch-entries 500000` | 9.9 | 210 MB |
| The same, the first after a load | | 84 | 490 MB |
| A flood of spoofed sources, at an expiry | `--scenario spoofed-flood --entries 16000000 --preload 14000000 --batch-entries 100000` | 8.2 | 700 MB |

All refreshes of an hour of the first take 0.38 us an entry.

## Storing cells

    build/store_bench --entries 450000000 --hours 10 --round 500000 --reports 5

The store alone, on one thread of an 8-core AMD EPYC virtual machine, with 253M cells in an 8-hour window.
[The journal](cell-storage.md) has other loads.

| Apply, merge and expire, ns an entry | Bytes a cell, with labels | Encode, ns a cell | Adopt | Decode for a kernel |
|---|---|---|---|---|
| 294 to 335 | 4.2 | 65 | 154 | 2.4 |

The range is that of the run's last two reports. On a somewhat faster machine, the store of 0.3.0 took 910 ns and 7.0 bytes.

## Many producers, and pins

Three nodes of one thread, on a busy machine with 32 AMD EPYC cores. [The journal](ledger.md) has the details.

| `bench/ledger.py` | Load | Result |
|---|---|---|
| `producers` | 20,000 producers at about 1,800 batches/s; 400 readers each fetch the whole `latest` once a second | The readers lower the rate by 3%, and take half a core in all |
| `pins` | 400 pins of an hour, under 50,000 entries/s | All granted, on 276 versions; 102 MB of disk a node; the slowest read took 77 ms |
| `files` | 5,000,000 logs with cursors, and 24 hours of retention that hold 28,800 | At most 184,000 cursors while 4,000 came a second, and 28,400 a minute later; the control file stayed at 50 MB |

A cursor of `tidecp ingest` takes 267 bytes on every node. Finding one among five million takes 0.05 ms (`build/cursor_bench`, and [the journal](forgetting.md)).

## A flood under a memory cap

One machine with 8 AMD EPYC cores. [The journal](memory-limit.md) has the details.

    PYTHONPATH=tests python3 bench/memory_cap.py --group CONTROL_GROUP

| Run | Result |
|---|---|
| Spoofed sources fill three nodes of 1,000 MB, each in a control group; then one is killed, and then all | The kernel killed none. The cluster refused at 1.2 million cells, and the highest peak was 597 MB |
| The same with `--nodes 5 --threads 1 --limit-mb 700 --failures 2` | None killed, and a peak of 381 MB. The three survivors waited for the others |
| One node of 1,000 MB, with `--nodes 1 --threads 3 --scenario standard --rate 0 --entries 1G` | None killed, but **it refused early**: at 3.3 million cells, after a peak of 457 MB |
