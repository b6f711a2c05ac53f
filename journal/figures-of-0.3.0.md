# The figures of release 0.3.0

These are the runs that the manual of 0.3.0 reported. They are of that release or of the commits before it that each section names, and
**none is of a later release**. All are on the classic stream with no retention, which [flatters speed](standard-stream.md#the-second-stream),
so they cannot be set beside [today's figures](../docs/performance.md). The targets are those of the time.

The commands are those of 0.3.0, where the classic stream was the default. `--bulk-load` and `bench/billion.sh` have since gone.

## Separate machines

On 200 machines of two cores, tidecp held 31 billion nonzeros and took 1.5M entries/s with a p99 freshness of 2.9 s,
while 400 readers read. That run is of an earlier commit than the rest, which ran on 16, 64 and 1,000 nodes, with 1 to 3 billion
nonzeros. Figures are for the [classic stream](../docs/benchmark.md#the-generator) at rank 32, with durability on, as
[the benchmark](../docs/benchmark.md) defines them.

The machines here are virtual, each with two AMD EPYC cores and 8 GB, and their speeds differ by up to twofold. All links
use TLS. The network is slow, because it runs through tunnels on those same cores: a round trip takes 2 to 10 ms, and
a machine sends 15 to 30 MB/s when all do. **Each figure is from one run.**

### 31 billion nonzeros on 200 machines

Commit 9813ce6, which is older than 0.3.0's savings in [memory](#memory). A generator runs on every machine, and the benchmark on another with 8 cores.

```
tidecp node --bulk-load --dir D --host 0.0.0.0 --advertise NAME --peers ... --credentials KEYS
tidecp generate --url URL --entries 48G --to 45.55G --batch-entries 100k --copies 200 --copy I
tidecp bench --url URL --entries 48G --from 45.55G --preload 0 --rate 1.5M --seconds 600 --readers 400
tidecp bench --url URL --entries 48G --from 46.45G --preload 0 --rate 1.5M --seconds 240 --readers 400
```

The load took the tensor from 1.4 to 30.9 billion nonzeros in 24 minutes, at 30M entries/s with its refreshes. Its last
checkpoint took 3 minutes more, and the first benchmark began after that. The nodes kept `--bulk-load`, which 1.5M entries/s do
not set off at this size. In the second benchmark a follower's machine was destroyed after 25 s.

| At 1.5M entries/s | Target | Ten minutes, across an hour's end | Four minutes, with a machine destroyed |
|---|---|---|---|
| Nonzeros at the end, which equal the stream's | 30 billion | 31,527,622,292 | 31,766,702,430 |
| Freshness: p50 | | 0.92 s | 1.65 s |
| p99 | 5 s; 30 s across a failure | **2.91 s** | **12.8 s** |
| worst | | 4.04 s | 19.9 s |
| Refusals | | 0 | 0 |
| Refreshes | | 6 probes | A full one of 96 s, and a probe |
| Fit: claimed, and recomputed from a sample (standard error 0.0004) | Within 0.005 | 0.4632, 0.4645 | 0.4665, 0.4672 |
| Readers: p50 and p99 | | 47 ms, 110 ms | 49 ms, 326 ms |
| Stored max/mean | 1.10 | 1.03 | 1.03 |
| Arriving max/mean in a round: mean and p99 | 1.25 | 1.21, 1.32 | 1.16, 1.29 |
| All traffic, bytes an entry | 1,000 | 178 | 430 |
| Busy cores, of 400 | | 39 | 60 |
| Memory, bytes a nonzero: cells with their labels, and the process | 12 | 9.0, **15.6** | 8.9, **16.0** |
| Disk, bytes a nonzero | 30 | 17.8 | 17.9 |

- **The ten minutes held no full refresh**, and no checkpoint. Each comes about every half hour at this size. During the
  second run's full refresh, versions came every 2 s on average, and at times only one in 5 s. So freshness may then pass 5 s.
- A full refresh took a node's memory from 2.9 to 4.6 GB, or 1.6 times. The target is 1.5.
- The lost tiles were rebuilt with 13 GB of log. It can be three times that just before a checkpoint, when replaying it
  would take an estimated 12 s longer.
- The load's own peak on disk was about 50 bytes a nonzero.
- Fit was not compared with a refit at this size. The full refresh raised it by 1.1%, from 0.4615.

### From 16 to 1,000 nodes

All at 1.5M entries/s. **The 1,000 nodes were five processes on each of 200 machines**, with one thread each. They have not run
on 1,000 machines. The rows differ in tensor and commit, so they show limits and not a clean curve. The 200 are the ten minutes above.
Each other run held a full refresh, a whole checkpoint and an hour's end. All passed the benchmark's checks.

| Nodes | Nonzeros | Commit | p99 freshness, s | Busiest node in rounds, MB/s | All traffic, bytes an entry | Stored max/mean | Arriving max/mean in a round | Readers' p99, ms |
|---|---|---|---|---|---|---|---|---|
| 16 | 2.8 billion | 3cdb840 | 2.33 | 19.4 | 197 | 1.01 | 1.07 | 68 |
| 64 | 1.2 billion | 9f75d0c | 1.81 | 8.1 | 237 | 1.03 | 1.15 | 88 |
| 200 | 31.5 billion | 9813ce6 | 2.91 | 8.2 | 178 | 1.03 | 1.21 | 110 |
| 1,000 | 1.3 billion | 9f75d0c | 5.34 | 4.85 | 576 | 1.04 | 1.24 | 1,293 |

![Freshness, traffic and balance against the number of nodes](scaling.png)

```
tidecp generate --url URL --seed 2701 --entries E --to F --batch-entries 100k --copies MACHINES --copy I
tidecp bench --url URL --seed 2701 --entries E --from F --preload 0 --rate 1.5M --seconds S --readers R
```

| Cluster | E | F | S | R | The load, with `--bulk-load` | Then the nodes |
|---|---|---|---|---|---|---|
| 16 nodes | 4800M | 3700M | 240 | 400 | 340 s | Restarted without the flag |
| 64 nodes | 2400M | 1500M | 150 | 400 | 100 s | Restarted without the flag |
| 1,000 nodes | 2400M | 1500M | 270 | 100 | 195 s | Kept it. They also had `--threads 1 --memory-limit-mb 1550` and `MALLOC_CONF=thp:default` |

#### The targets at 1,000 nodes

| | Target | Measured | Result |
|---|---|---|---|
| p99 freshness | 5 s | 5.34 s. The median was 1.65 s, and the worst 7.5 s | **Missed** |
| Stored max/mean | 1.10 | 1.04 | Met |
| Arriving max/mean in a round | 1.25 | 1.24. Its p99 over rounds was 1.69 | Met by the mean |
| Busiest node in rounds | 5 MB/s | 4.85 MB/s | Met, narrowly |
| All traffic, bytes an entry | 1,000 | 576 | Met |

- **The miss comes from the checkpoint**, which took about 130 s of the 270. Before it, staleness stayed under 3 s. During it, publishing
  once stopped for 5 s.
- A round took 0.59 s. Before the checkpoint, rounds were more frequent and all nodes' traffic for them was a tenth above the run's
  mean, so the busiest node may then pass 5 MB/s.
- Readers' median was 191 ms. Of 27,177 requests, 69 attempts failed and were repeated.
- At 30 billion nonzeros on 1,000 nodes, a model of the placement **estimates** an arriving balance of 1.46.

### Cutting off 499 of 1,000 nodes

On that cluster (9f75d0c, 1.3 billion nonzeros), a partition cut off 99 machines with the leader, and four more nodes were stopped.
The benchmark ran on a machine of the majority, and the cut came 8 s into it.

    tidecp bench --url LOCAL_URLS --seed 2701 --entries 2400M --from 1905M --preload 0 --rate 200k --seconds 30 --readers 0 --patience 330

**Publishing resumed after 65 s**, against a target of 5 minutes, and the worst freshness was 67 s. Every acknowledged batch
was covered, and the cells' count and digest were right. The 501 cannot carry 1.5M entries/s: each batch goes whole to all of them,
and traffic was 13,900 bytes an entry. `bench/minority_cut.py` does the same on one machine.

### Memory

The run on 16 machines (3cdb840) gave each node 158 to 173 million nonzeros, at least its share of 31 billion on 200. These are
sums over the nodes, read from `/v1/cluster` every second.

| Bytes a nonzero | Target | Measured |
|---|---|---|
| Cells with their labels | | 6.2 |
| Factor rows | | 0.1 |
| The process, rows included: idle, before and after the run | | 6.8, 7.9 |
| Under load, the median | 12 | **9.5** |
| At the peak of the longest full refresh, of 23 s | | 12.9 |
| The nodes' own peaks, over the median under load | 1.5x | **1.38x**, and 1.6x the idle figure after the run |
| Disk: at the end, and the most during a checkpoint | 30 | 13.1, 16.4 |
| The bulk load's peaks: memory, and disk | | 18, 28 |

**That does not measure a node of the 200.** This stream has about a tenth of the hosts, so a node keeps fewer labels and a refresh is
much shorter. It also takes twelve times the entries a second. For 31 billion nonzeros on 200 nodes we **estimate** 9.6 to 11 bytes
a nonzero, and 1.4 times that in a refresh, from [a stand-in for one node](memory.md).

A small share misses 12 bytes, because a node's fixed costs dominate. Under load the 64 nodes took 20 bytes a nonzero, or 370 MB
each, and the 1,000 took 178, or 230 MB each.

### The fewest cores for the full load

The load is 30 billion nonzeros, 1.5M entries/s and 400 readers. It was measured on 400 cores (9813ce6), of which 39 were busy, and about
85 during a full refresh. With a tenth of the nonzeros, the 32 cores of the 16 machines carry it. The rest of this is an **estimate**.

| Resource | Basis | So at least |
|---|---|---|
| Memory | An estimated 11 bytes a nonzero, and 15.4 at the peak of a full refresh | 460 GB, or about 120 cores at 4 GB each |
| Processor | 39 cores, and 45 more for 100 s in each half hour | 64 cores, if the machines have 8 GB a core |
| Disk | 18 bytes a nonzero, and a third more kept free | 720 GB |

Fewer, larger machines should need less, since every node keeps its own list of the hosts that it has seen.

## One machine

All figures are from virtual machines with 32 AMD EPYC cores and 128 GB, on the classic stream at rank 32, with
durability on. [The benchmark](../docs/benchmark.md) defines them. Unless a section says otherwise, the code is that of 3c3bd7a,
nothing else ran on the machine, and a cell lists three runs in order. A target is met only if every run met it.

### Against `baseline`

The tag and the commit ran in turn. The two commands ran at the same time, on separate cores. Ratios are of medians.

    taskset -c 24-31 tidecp bench --port 22100 --seed 96

| Three nodes, 500k entries/s | `baseline` | 0.3.0 | Ratio |
|---|---|---|---|
| Preload, million entries a second | 0.54, 0.61, 0.59 | 1.37, 1.36, 1.36 | 2.3 |
| p50 freshness, s | 0.28, 0.20, 0.25 | 0.12, 0.14, 0.13 | 0.49 |
| p99 freshness, s | 6.3, 3.6, 5.5 | 0.32, 0.37, 0.34 | 0.06 |
| Thousand entries a second for each busy core | 84, 87, 84 | 114, 106, 105 | 1.3 |

    taskset -c 0-15 tidecp bench --port 22000 --seed 96 --nodes 1 --server-cpus 0-7 --preload 100M --rate 1.5M \
      --seconds 25 --readers 400 --exporter

| One node, 1.5M entries/s | `baseline` | 0.3.0 | Ratio |
|---|---|---|---|
| Preload, million entries a second | 1.42, 1.55, 1.56 | 3.32, 3.03, 3.12 | 2.0 |
| p50 freshness, s | 2.9, 2.4, 2.2 | 0.19, 0.23, 0.20 | 0.08 |
| p99 freshness, s | 12.6, 17.1, 15.4 | 0.39, 0.67, 0.83 | 0.04 |
| Thousand entries a second for each busy core | 157, 145, 145 | 231, 235, 228 | 1.6 |
| Readers' p99, ms | 24, 24, 31 | 12, 15, 14 | 0.57 |

### One node, from a billion nonzeros on

    SEED=84 bench/billion.sh load build/tidecp D
    SEED=84 bench/billion.sh run build/tidecp D

The load takes 1.5 billion entries in 169 s, on 20 threads. Each run begins from a copy of that folder, and grows from 1.02 to
1.14 billion nonzeros in two minutes. The two columns run at the same time, on separate cores and one disk. All checks passed, and
no batch was refused.

| At 1.5M entries/s on 8 cores | Target | No readers | 400 readers and an exporter | |
|---|---|---|---|---|
| p50 freshness, s | | 0.19, 0.18, 0.18 | 0.21, 0.21, 0.20 | |
| p99 freshness, s | 2 | 1.99, 0.42, 0.42 | 1.66, 0.45, 0.43 | Met here, barely; **missed** below |
| p99 with readers over that without | 1.1x | | 0.83, 1.07, 1.03 | Met |
| Worst freshness, s | | 2.96, 0.52, 0.52 | 2.65, 0.54, 0.57 | |
| Thousand entries a second for each busy core | | 294, 286, 286 | 266, 263, 261 | |
| Readers' p99, ms | 50 | | 13, 14, 13 | Met here; **missed** below |
| Bytes of memory a nonzero, at the end | 12 | 8.5, 9.5, 8.2 | 9.4, 10.2, 8.8 | Met |
| The same at the peak | | 10.3, 10.2, 10.2 | 11.4, 11.6, 11.7 | |
| Peak memory over the median under load | 1.5x | 1.24, 1.21, 1.21 | 1.19, 1.21, 1.22 | Met |

Cells take 5.8 bytes each, and rows 0.1. The slow first run is one stall, in which the gate held back versions for about 2 s.

The same runs of 3cdb840, with `SEED=83`, missed two targets once. In the third, the host kept the machine's processors waiting
for 356 s in all, against 1 to 6 s in every other run. Nothing between the two commits was aimed at that stall, so expect it
in about one run of three ([journal](one-machine.md#it-was-the-gate)).

| 3cdb840 | Target | No readers | 400 readers and an exporter |
|---|---|---|---|
| p99 freshness, s | 2 | 0.44, 0.42, **2.48** | 0.45, 0.45, **2.67** |
| Readers' p99, ms | 50 | | 15, 15, **53** |

### Nine nodes

    taskset -c 0-15 python3 bench/membership.py build/tidecp --seed S
    taskset -c 16-31 python3 bench/membership.py build/tidecp --seed S --port 7200 --control

These are of ca04d93, with seeds 91, 92 and 93. Each run loads 140 million entries, and then sends 500,000 a second for three
stretches of 20 s, from 102 to 117 million nonzeros. A tenth node joins in the second stretch, and is removed in the third.
The control sends the same stream at the same time to a cluster that does not change.

| Stretch | p99 freshness, s | The control's | Over the first stretch, target 2x | Over the control, target 2x |
|---|---|---|---|---|
| Normal | 0.22, 0.14, 0.18 | 0.24, 0.23, 0.15 | | 0.9, 0.6, 1.2 |
| A node joins | 0.49, 0.40, 0.30 | 0.32, 0.28, 0.39 | 2.2, 2.8, 1.7: **missed** | 1.5, 1.4, 0.8: met |
| It is removed | 0.39, 0.33, 0.28 | 0.39, 0.35, 0.33 | 1.8, 2.3, 1.5: **missed** | 1.0, 0.9, 0.8: met |

The last column is the fairer measure, since stretches of the stream differ by themselves. With no change at all, the control's
later stretches were 1.2 to 2.7 times its first. The median was 0.07 to 0.08 s in the first stretch, and 0.10 to 0.12 s through
a change. Tiles had moved 4 to 8 s after the command.

| Figure | Target | Measured | |
|---|---|---|---|
| MB of tiles moved by the join, where the new node's cells take about 85 in memory | 1.5x | 68, 63, 69 | Met |
| The same for the removal | 1.5x | 71, 69, 74 | Met |
| Bytes of disk a nonzero just after the load, and in the control | 30 | 13.3, 13.3, 14.1; 13.3, 13.2, 13.1 | Met |
| The same at its peak in the load, from 30 million nonzeros on | 30 | 27.3, 27.7, 28.4; 28.2, 27.5, 28.8 | Met |
| A round of 50,000 entries, with 6.6 and then 67 million nonzeros | 1.5x | 4.41 MB and 91 ms; 4.48 MB and 107 ms | Met |

Disk is the size of the folder's files, read several times a second. The load ran at 1.9 to 2.2 million entries a second. With
`--bulk-load` the disk [is not bounded so](repair-by-checkpoint.md#with---bulk-load), and reached 56 bytes a nonzero.
The last row is one run of `bench/round_cost.py build/tidecp --seed 97`, of 3c3bd7a on six cores of a busy machine. The journal compares
[dropping the cache](one-machine.md#moving-the-cache-or-dropping-it) on a move, and
[broadcasting rows](row-traffic.md).

#### Failures

```
tidecp bench --nodes 9 --threads 2 --dir D --entries 300M --seed S --from N --preload 1M --rate 500k --seconds 20 \
  --kill one|leader|minority --kill-at 5
```

These are of 8b5e009. Two clusters, with seeds 94 and 95, ran side by side on 16 cores each. Each continued one folder for five
runs, from 102 to 141 million nonzeros. All checks passed, and no batch was refused.

| Killed | Target | p99 freshness, s | Worst freshness, s | | Readers' p99, s |
|---|---|---|---|---|---|
| A follower | 10 s | 2.9, 2.9, 3.1 | 3.1, 3.1, 3.3 | Met | 0.02, 0.02, 0.02 |
| The leader | 10 s | 4.0, 4.1, 4.1 | 4.2, 4.3, 4.3 | Met | 0.9, 0.7, 0.7 |
| Four, with the leader | 30 s | 8.0, 9.4, 10.4, 8.7 | 8.2, 9.6, 10.6, 8.9 | Met | 7.8, 9.6, 10.2, 8.7 |

Rows whose two holders are both killed cannot be read until the next version. Standby copies of tiles, which would
shorten these gaps, are compared [in the journal](lost-tiles.md).

### Skew

    tidecp bench --nodes N --threads 1 --seed S --preload 16M --rate 150k --seconds 26 -- --partitioning P

These are single runs on six cores of a busy machine. Those on 64 nodes have seed 97. The larger two have seed 9, and were made
when [the forecast](arriving-balance.md) was built. A new hour of the stream comes every few seconds, and rounds had
100,000 to 430,000 entries. Each figure is max over mean.

| Nodes | Partitioning | Stored, target 1.10 | A round's entries, target 1.25: mean | p99 | |
|---|---|---|---|---|---|
| 64 | naive | 2.15 | 3.10 | 3.10 | For comparison |
| 64 | greedy-target | 1.03 | 1.16 | 1.22 | Met |
| 64 | max-min fit | 1.06 | 1.10 | 1.21 | Met |
| 128 | max-min fit | 1.04 | 1.19 | 1.28 | Met in the mean |
| 256 | max-min fit | 1.06 | 1.23 | 1.33 | Met in the mean |

Smaller rounds are less even. In that older code, on 32 idle cores at 200,000 entries a second, the mean was 1.23 to 1.24 on 64 nodes, and 1.28
on 256, which **misses** the target. [Separate machines](#separate-machines) have figures for up to 1,000 nodes.

## Beside other CP programs

| At rank 32 | Target | One core | Eight cores |
|---|---|---|---|
| An exact ALS sweep, beside ALTO's float build | 3x | **Missed**: 2.3x | Met narrowly: 3.3x |
| A stream, beside ALTO-stream | 2x, with a better fit | **Missed**: 1.4x, with a better fit | Met: 3.7x, with a better fit |

The code is that of 46995b8. The machine is a 32-core AMD EPYC (Zen 5) virtual machine on a shared host, where times vary twofold
even when it is idle. Contention slows ALTO's eight threads more than ours, so on an idle host that ratio
[may be under 3](kernels.md#the-fourth-round). Programs ran in turn, pinned to the same cores. Each row gives the load average
as its runs ended, and several rows were measured at once, on separate cores.

The peers are built by gcc 12 for this processor, with OpenBLAS 0.3.34, and run with huge pages. ALTO and SPLATT use floats, and
ALTO-stream doubles. ALTO is specialised for each rank, and corrected in two places without which its float build gives a wrong fit.
[bench/peers](../bench/peers/README.md) has the script.

### An exact ALS sweep

    build/tidecp generate --scenario classic --format tns --log1p --entries 30000000 --seed 60607 -o standard.tns
    taskset -c 8-15 python3 bench/peers/compare.py sweep standard.tns --log1p --sweeps 4 \
        --ranks 32 128 --threads 8 --alto path/to/ALTO/cpd64 --splatt path/to/splatt

Seconds a sweep on 20.7M nonzeros. A ratio is the peer's median over ours. Rank 16 takes `--sweeps 8`, since ALTO's fit rises
slowly there.

| Rank | Cores | Load | tidecp | ALTO | Ratio | SPLATT | Ratio |
|---|---|---|---|---|---|---|---|
| 32 | 1 | 3 | 0.61 0.62 0.75 0.77 0.65 | 1.32 1.16 1.52 1.67 1.89 | 2.3 | | |
| 32 | 1 | 11 | 0.71 0.52 0.75 | 1.52 1.66 1.58 | 2.2 | 4.4 5.6 5.0 | 7.1 |
| 32 | 8 | 7 | 0.19 0.20 0.13 0.13 0.18 | 0.85 0.75 0.79 0.43 0.44 | 4.3 | 1.7 1.3 1.3 1.1 1.2 | 7.3 |
| 32 | 8 | 78 | 0.13 0.14 0.14 0.14 0.13 | 0.41 0.45 0.44 0.44 0.44 | 3.3 | | |
| 16 | 1 | 123 | 0.48 0.47 0.63 | 1.34 2.61 2.11 | 4.5 | 4.6 5.2 3.3 | 9.7 |
| 16 | 8 | 9 | 0.10 0.11 0.10 | 0.28 0.28 0.29 | 2.8 | 0.91 0.79 0.80 | 7.7 |
| 128 | 1 | 110 | 2.46 3.00 2.34 | 4.37 5.60 6.75 | 2.3 | 14.9 14.2 27.3 | 6.1 |
| 128 | 8 | 63 | 0.53 0.52 0.48 | 1.27 1.29 1.29 | 2.5 | 3.3 3.3 3.1 | 6.3 |
| 128 | 8 | 111 | 0.57 1.50 1.61 | 1.29 6.16 2.98 | 2.0 | 45.3 8.0 11.2 | 7.5 |

Other work was running during the first three runs of the row with 4.3, and shared the cores of the rows with a load over 100.
Trust those least. Fits after four sweeps at rank 32, each from its own random start, are 0.399 (tidecp), 0.381 (ALTO) and
0.433 (SPLATT).

### A stream

    python3 bench/peers/compare.py stream stream.tns --scenario classic --entries 20000000 --seed 60607 --threads 1 8 \
        --first-cpu 8 --alto-stream path/to/ALTO-stream/cpd64

Both get the classic stream of 20M entries, at rank 32, and are credited with all 20M.

- **tidecp** is one node. It takes each entry over HTTP, logs it durably, sums repeats, refreshes the model and publishes
  versions. The clock stops at the version that covers the last batch. The load generator runs on other cores.
- **ALTO-stream** runs CP-stream, the faster of its two models on this stream. It gets the 13.8M cells that those entries sum to,
  as 24 hourly slices. Reading the file is not timed, and it stores and serves nothing.

| Cores | Load | tidecp, 1,000 entries/s | ALTO-stream, 1,000 entries/s | Ratio | Fit, tidecp | Fit, ALTO-stream |
|---|---|---|---|---|---|---|
| 1 | 8-11; 78-104 in the last run | 352 317 298 | 234 264 162 | 1.4 | 0.472 | 0.375 |
| 8 | 5-11 | 2,247 2,500 2,326 | 740 571 620 | 3.7 | 0.471-0.473 | 0.375 |
