# one_bad_disk_stops_the_window

Found by a model testing the core. While the disk of one node of five fails its reads or its writes, the window never moves and nothing expires, on any node.

- **Cause.** a filing needs every worker to write a draft to its own disk and read it back (PackWriter::write, all_or_none). file_cells logs the failure and tries again every 5 s, and reports it to nobody, so the leader never takes that node's tiles. This is the sibling of core/one_full_disk_stops_the_window, whose idea (spare a worker whose disk is full) would not mend it. Memory then fills, as it does there.
- **Fix.** A worker checks its draft by reading it, and on any error makes it again in memory. The coded pack is written around its disk.
- **Cost.** One more read of each draft. The draft in memory is in no budget.
- **Test.** `Archived.OneFailingDiskDoesNotStopTheWindow`.
