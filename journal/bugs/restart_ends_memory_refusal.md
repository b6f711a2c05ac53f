# restart_ends_memory_refusal

**Found by:** a model testing the stored cells

**How it showed:** A node that had refused for 20 s was restarted. It took a quarter more cells, and passed its limit.

**Cause:** What its refreshes had needed was known only in memory, and a node that finds its rows on the disk recovers
with no refresh.

**Fix:** A node keeps those rises in the file `memory` (`node/memory_file.cc`), and also what it held at rest
beyond its share. With the rises alone it still took 7% more, since a fresh process wastes less. A full node tends to rest within a megabyte of
where its refusal would end, and one run took 8% more for that. So a refusal that began before the start needs 7% of room to end, and not 3%.

**Test:** `HeadroomTest.ANodeNeedsAsMuchAfterARestart`, and `ARestartThatSavesALittleEndsNoRefusal`.

**Wrong guess:** Remembering all that it held at rest made a node refuse for good if its memory had been hogged just
before a restart (simulation seed 34000609). What is remembered is now bounded by the share.

**Cost:** A small synced write, at most every 2 s, while the rises change.
