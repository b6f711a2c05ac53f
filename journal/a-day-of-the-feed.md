# A day of the full feed

The target is 90 billion nonzeros in a window of 24 hours, on 64 nodes. That is 1.4 billion a node.

## The rehearsal's question

Sealed files have run on several nodes only with under 100M cells each. One machine has neither the disk nor the cores for more: nine nodes of a billion need about 140 GB.

**With a billion nonzeros on each of nine machines in three zones, does the load end, and at what rate, memory and disk? Does the feed then hold across an hour's end?
How long do the losses of one machine, two and a zone take, and a restart of all?** Nine is the smallest cluster that has three zones and survives one of them and another node.

## Nine machines

Each had 8 virtual cores, a limit of 12 GB and TLS. Speeds differ by up to twofold between such machines, and each figure is from one run. The stream was
`--seed 5301 --entries 16320M --hours 30`, and the timed loads were 1.5M entries/s with 400 readers. It took 110 core-hours.

**The load** of 12.8 billion entries (a9c20b3c) took 1,955 s, and left 9.05 billion nonzeros in 11.4 bytes of disk each. That is 6.5M entries/s, with 22 of 72 cores busy at first.

| Seen | Cause |
|---|---|
| It made 877 versions, and most waited for a check | It was never taken for a load. We had only 24M entries in flight, and suspect that such senders pass for a stream |
| The first hour was saved whole ten times, and sealing it took 36 s | Saves followed the log's length, and not the bin's end. Sealing decoded its file again on one thread |
| Each save wrote 36 MB more for every sealed hour, up to 880 MB | The late rows of all hours were written every time |
| Five refusals for memory, at 3 to 4.5 GB of 12 | Memory was predicted |

**The first timed run stopped for good after 176 s.** A full survey began, and every node rose from 2.8 to 11 GB. The root then worked on one core for over six minutes, at up to 17 GB,
and the cluster refused every batch. Each proxy of that stream has some dozens of ports on each of 900,000 hosts, and every such host got a tally of 2 KB.
No stream on one machine had so large a proxy. A restart did not help, since nodes remembered the rise: they held 0.9 GB, and asked for 6 to 15.

The other runs therefore had **no full surveys and none of beacons**, and a limit of 26 GB. They used bd558281, and then also 7abb99ef to f3f4d9ba, which restore old hours after the first version.

| Worst freshness, s | bd558281 | With those |
|---|---|---|
| Calm, in any 10 s | 1.3 to 2.2 | 1.5 to 2.1 |
| During an expiry's refresh, in any 10 s | 2.0 to 4.3 | 1.5 to 5.4, and **24.6** at its end, while a node waited to return |
| One machine is killed | 6.5 | 5.0 |
| The leader goes silent | 11.6 | |
| Two are killed | 9.8, with the leader | 6.4 |
| A zone is cut off | 18.3 | |
| All restart: seconds until a version | 8.7, with no log | 11.7, with 829 MB |

- **A full refresh took about 110 s,** or 450 ns for each stored cell, nearly all in kernels over files. Once a version waited for one. That was at a new hour, 5 s after a restart onto a model of the older build.
  The same on a model of the new build did not wait. Catching up ran at 2.9M entries/s.
- Senders waited 4 s longer for a silent leader than the cluster did.
- Heirs kept their copies of a lost zone's files after it was back, so the disks went from 12.0 to 15.4 bytes a nonzero.
- Memory was 2.3 to 2.9 bytes a nonzero, and 3.5 to 3.8 at the peak. Reads had a p99 of 100 to 214 ms.
- The cell count and the fit passed the audit after all those faults. The digest was checked within two runs, and not across the one with most faults, which our own script ended: it started the nodes before their predecessors had gone.

## The second question

Nine machines had the right share of cells, but a tenth of the hosts and of an hour. **On 64, does an hour of 3.8 billion cells fit, with its rows and surveys, and is the load quick enough for a whole day?**

## 63 machines

Each had 4 virtual cores and 16 GB, in three zones, with TLS and default limits. Three machines of 8 cores sent `--seed 5303 --entries 146850300000 --hours 27`, whose hours are those of the full feed.
Each figure is from one run. It took 214 core-hours.

**The load** (b3259244) sent eight hours, or 43.3 billion entries, in 17.5 minutes. Their version came 2.5 minutes later, with 30.6 billion nonzeros. Between refreshes it ran at 51M entries/s, with 120M in flight.
No node passed 5.4 GB. A full survey took 43 s, and the closing refresh about 2 minutes. So we estimate an hour for the whole day.

- Twelve generators drifted 12% of the stream apart, which in a day would make whole hours late. Give them a common `--rate`, or load a few hours at a time.
- Each audit took 2 to 5 minutes, on the sender's cores.

All nodes then restarted with a window of 8 hours, on the work that became 1a7c7464. The first version came after 21 s. Three runs followed, each with 400 readers, and each passed its audit from the digest that it began with.

| 1.5M entries/s for 360 s, with a sealing, an expiry, a full refresh, a save and a survey of beacons | | Target |
|---|---|---|
| Freshness: p50, p99, worst | 0.94, **1.78**, 2.7 s | p99 2 s |
| Reads, p99 | 91 ms | |
| Busy cores | 47 of 252 | |
| Memory for each nonzero at the end, and at the peak | 5.3 and 7.4 bytes | 3, with three times the hours |
| Disk, the same | 16.4 and 20.2 bytes | 16 |
| Balance: stored, arriving, background | 1.02, 1.02, 1.08 | 1.10, 1.25, 1.25 |

No full survey fell into it. Release 0.4.0 carried such a load on 14.6 busy cores of 32 nodes, also with its expiry spread over 20 minutes and not 6.

| Fault, at 1.5M entries/s | Worst freshness, s | Of which the heirs waited for files | Target |
|---|---|---|---|
| One machine is killed, with 4.4 GB of log | 7.0 | 4.6 | 5 |
| The leader goes silent | 12.3 | 6.9 | 5 |
| Two neighbours are killed, with 8 GB of log | 8.4 | 6.2 | 8 |
| A zone is cut off | **48.1** | 28.2 | 15 |

**Opening a lost node's files is now most of a failover.** On nine machines that took 1 s. A file here has far more labels, which we suspect. After the zone's cut, a probe took 10 s more.
The other two zones then had a worst freshness of 2.0 s for 70 s, and no batch was refused in the whole run. Returning nodes cost 4 to 6 s, and one gap of 10 s came just after a save.

**5M entries/s for 100 s missed, with a p99 of 42 s.** The zone had been back for 80 s, and one of its machines had been lost, for a cause that we do not know. Freshness had settled at 2 s.
Then a save sealed 35 GB again, and no version came for 41 s from its end. We suspect `Saves::swap_files`, which runs on the rounds' thread and binds files that may by then be another node's.
The gap of 24.6 s on nine machines also began as a save ended, with a node away. So our first guess for that one, the end of a refresh, is probably wrong. Neither was traced.

Fifteen queries by destination, just after that load, took 0.12 to 0.33 s for under 61,000 cells, and up to 1.3 s for 900,000.

## The third question

Eight hours showed that an hour of the full feed fits. They cannot show what grows with the hours: the refresh, the surveys, the files that a failover opens, and the disk.
**Do 90 billion nonzeros hold on the same 63 machines, at a p99 of 2 s in 3 bytes of memory each, and are the stall after a save and the wait for files gone?** Fewer machines of that kind lack the disk.

Two more machines of 8 cores answer two questions that need a disk and cores of their own. **Does one node hold its billions under a real control group? How long does publishing pause in an upgrade from 0.5.0 at a billion nonzeros?**

## The whole day

The machines were as before, with four senders and seed 5401. [The manual](../docs/performance.md) has the timed figures. The cluster took 613 core-hours, of which about a third were idle.
It ended before its logs were copied, so we have only each run's summary, and **cannot split freshness by fault**.

**The load** (c23b973b) ran at 65M entries/s between refreshes, and left 91,944,886,561 nonzeros. Its digest was the sum of the 16 generators'. A script paused any generator that led the slowest.

- The day did not fit 24 GB a machine, so we moved finished fragments to a second volume and left links. The nodes kept the old files open, which freed nothing until we restarted them, at 117 billion entries.
  That restart cost a full refresh. The rest then counted as a stream, and took 15 minutes.
- There were 8,564 tiles before that restart, and 25,982 after the load.
- A survey of beacons took 1,889 s, partly beside that stream. A full one took 151 s when idle.

**A restart of all** on 5e736a40 took 207 s. One machine lost links at the end of the first attempt, and the second began from nothing. Each took 100 s, and files were 80 s of the second. With 8 hours the whole had taken 21 s.

**The timed runs** used 5e736a40 with one private line, which made a full survey due. We saw none end. The first run's p99 of 7.6 s includes a failover of the same machine, after which no version came for 7 s.
We suspect that it made the p99, but cannot show it. That machine was later lost for good.

- The stall after a save did not return. Swapping the files in took 8 s beside the rounds, and the save held them for 2.3 s. No outage of a zone came before it, as it had when we saw the stall.
- The heirs waited 2.7 s for files, against 4.6 s with a third of the hours.
- The cuts of the leader and of a zone were not run at this size.

**One node under a control group was killed** near the end of a load of 3 billion (c23b973b). Its disk had been too full to seal the last hours. A second load, under the heap profiler, peaked at 8.8 GB.
A survey of beacons held 1.9 GB of that, in a map of destinations for each of 894 tiles. We had suspected the refresh. Those sums are now kept by thread (bd615a63). The load was not repeated, but on d2fb65dd
the loaded node went through a timed hour and two full surveys under the cap, and was not killed.

**The upgrade** to c23b973b paused for 48 s, of which 28 rebuilt the cells.
