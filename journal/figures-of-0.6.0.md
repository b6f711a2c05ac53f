# The figures of release 0.6.0

The manuals of 0.6.0 and 0.7.0 reported these runs, of builds shortly before 0.6.0. They had the standard stream at rank 32, signed factors and 400 readers, on virtual machines with AMD EPYC cores, and every run of `tidecp bench` passed its checks.
The targets and commands are those of the time. [0.7.0 was slower](cost-of-the-fixes.md), and [Performance](../docs/performance.md) has today's figures.

## A day of the full feed

The cluster had 63 machines of 4 cores and 16 GB, with TLS and `--retain-hours 24`. It held 89 to 92 billion nonzeros, which took 65 minutes to load.
Such machines differ in speed by up to twofold, and each figure is from one run.

    tidecp bench --url URLS --seed 5401 --entries 146850300000 --hours 27 --retain-hours 24 \
        --from 130400M --preload 0 --rate 1.5M --seconds 600 --readers 400

Those ten minutes held a sealing, an expiry, a full refresh and two saves. One machine also lost its links for a while, which was not planned. No batch was refused.

| | Measured | Target |
|---|---|---|
| Freshness, with that failure | p50 1.1 s, **p99 7.6 s**, worst 10.9 s | p99 2 s |
| Reads | p99 148 ms | |
| Busy cores | 120 of 252 | |
| Memory for each nonzero | **3.4 bytes**, and 4.2 at the peak | 3 |
| Disk for each nonzero | **16.2 bytes**, and 17.2 at the peak | 16 |
| Then a minute at 5M entries/s | **p99 3.8 s**, with no refusal | 2 s |
| Then one node was killed, and two more, and a fourth machine was lost | Worst freshness **17.2 s** | 5 s for one, 8 s for two |
| A restart of all nodes, until a version | **207 s**, in two attempts of 100 s | 30 s |

With a window of 8 hours and 31 billion nonzeros, and no failure, an earlier build had a p99 of 1.8 s on 47 busy cores.
There the loss of one zone of three held up versions for 48 s. Neither timed run is known to have held a full survey.
[The journal](a-day-of-the-feed.md) has all runs, and the causes that we know.

On 261 nodes the p99 was [9 to 10 s](thousand-nodes.md), against a target of 3 s. This release has not run on more.

## Beside 0.5.0

The two ran in turn, three times each, on a machine of 32 cores. The target was three times the work for each core, and four times on the other loads. **All miss it, and some are slower than before.**

    tidecp bench --server PROGRAM --window 300M --nodes 1 --seed 7401
    tidecp bench --server PROGRAM --window 120M --nodes 1 --threads 8 --seed 6203
    ./dev bench workloads OLD NEW --logs LOG_FOLDER

| Load on one node | 1,000 entries/s a core: 0.5.0 | 0.6.0 | p99, s: 0.5.0 | 0.6.0 |
|---|---|---|---|---|
| 300 million nonzeros, default threads | 207-349, median 340 | **262-287** | 0.7-1.0 | 0.8-0.9 |
| 120 million nonzeros, 8 threads | 195-223 | 289-315 | 1.8-2.9 | 0.8-1.0 |
| 5-minute bins | 69-80 | 116-127 | | 0.8 |
| Real logs, enlarged to many sites | 37-47 | **30-38** | 11-14 | **14-19** |
| Real logs, enlarged to many months | 53-78 | **46-57** | 2.1-9.4 | 3.2-6.1 |

The real logs are from Active Countermeasures' RITA test data, and have no readers. A lone node also loads a backlog more slowly: 61 to 68 s for the first load, against 58 to 61 s. Its disk peaks at 12 bytes a nonzero, against 7.
[The journal](work-per-core.md) shows where an entry's time goes.

## One node under a memory cap

One node held 3 billion nonzeros of 24 hours in a control group of 8 GiB, and shared 8 cores with the load. It **could not keep up** with 1.5M entries/s:
it refused batches for lack of memory, and the p99 was 90 s. Its memory peaked at 2.8 bytes a nonzero, and its disk at 8.6. That is one run.

## Other operations

| Operation | Result | [Script](../bench/README.md) |
|---|---|---|
| A query for one destination, at a billion cells on 8 cores | 18-21 ms, and 0.3 s for the busiest host | `queries.py --entries 1440M` |
| The same for a list of 10,000 | 0.55-0.71 s | The same |
| Reads with a table of a million networks | A page of findings or events takes 5-8% more processor time, or 10-11% if every host has a name. Other reads take no more | `networks.py` |
| `tidecp findings` at 300 million cells, after a small batch | 0.4-1.0 s | `findings_wait.py` |
| One Kafka consumer, from the mock cluster | 1.3-1.7M flows/s as JSON, and 1.8-2.6M as protobuf. One run in six [waited for a refresh](../docs/known-issues.md), and had about 0.13M | `ingest_kafka.py` |
| An upgrade of three nodes from 0.5.0, at a billion nonzeros on 8 cores | One pause of 48 s, and no failed read, in one run | `upgrade_pause.py --entries 1430000000 --threads 3` |
