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

## It still showed now and then

A model running the old scripts before 0.7.0 saw it in one run of five. That node refused at 1.10 million cells, and went on to 1.17 million after its restart: 6% more, where the script allows 5%. It peaked at 258 of 300 MB, so the limit held. The other four nodes refused at 1.18 to 1.34 million, and stayed there.

So the first refusal probably came early, as in [small_nodes_misjudge_memory](small_nodes_misjudge_memory.md). That was not traced, and no further fix was tried.

**Before 0.8.0** it showed on none of 15 nodes, in one run of `test_no_restart_lets_a_full_node_take_more`, which is now an ordinary test. We do not know which change ended it.
