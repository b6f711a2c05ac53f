# stuck_disk_stops_all_ingest

Group 4.1. Found by a model testing storage. A node whose syncs hung filled its memory with fragments, and then refused batches for all. [The reasoning](../half-broken.md) covers the whole group.

- **Cause.** Nothing measured unfinished writes, and the queue took 512 MiB however stale.
- **Fix.** The node reports the age of its oldest unsynced fragment and is left out for it. An overdue queue takes 32 MiB.
- **Test.** `HalfBroken.ANodeWhoseDiskHangsIsLeftOutUntilItWorks`.
- **Cost.** A disk that alone stalls for 10 s costs its node the tiles.
