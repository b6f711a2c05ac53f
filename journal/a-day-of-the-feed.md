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
