# All tiles made their tables of counts at once

**Found** in the timeline of twelve machines with 660M cells each, under a feed.

**How it showed.** One round's apply took 1 to 1.4 s, twelve seconds into a new hour. Another took up to 3.3 s, at the start of the feed after a load's refresh. Those were two of the three events that made the p99 of freshness.

**Cause.** We infer it from the code and the times. A tile makes its [table](../count-table.md) once the new bin has 8,192 cells, sized for the whole bin before. Tiles fill alike, so a node asked for 1.1 GB of fresh pages in one round. Tiles that have lost their tables likewise merge their fresh runs, and fill new tables, all together. We did not trace why they had lost them in the second case.

**Fix.** The tiles of a large store take turns, so that a round does this for about 8M cells, and 64 more for each of its entries. A tile searches its runs until its turn comes. It was not measured again at that size.

**Test.** `CountCache.TheTilesOfALargeStoreMakeTheirTablesInTurn`.
