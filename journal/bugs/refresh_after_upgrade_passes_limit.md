# refresh_after_upgrade_passes_limit

**Found by:** a model testing memory through upgrades

**How it showed:** Three nodes of 700 MB were filled with flows of mostly new hosts until 0.4.0 refused, and upgraded in turn. They then peaked at about 1,250 MB, the tester reported.
That script was lost. With a new one, three of some twenty streams and settings passed the limit, at 726 to 735 MB, where 0.4.0 had peaked at 400 to 515.

**Cause:** Under protocol 5 a pause starts a full refresh of a model that is not exact, whatever the room. On three nodes this release's refresh of such a tensor takes more than that of 0.4.0,
and 0.4.0 left no measurement. [The guess](upgrade_misjudges_memory.md) only refused batches, and was too low: four copies of a row are 512 bytes at rank 32, and we measured up to 1,300 for a label. A low rank saves little, since the scouts are as wide.
A node of a cluster of one or two guessed only if it had been refusing.

**Fix:** Until it has finished a full refresh under protocol 5, every upgraded node needs 1,400 bytes for each label, or six copies of its row if that is more. A lone node needs half: we measured about 600.
If that does not fit, the refusal says that the node needs a higher limit. Under that refusal no pause starts a refresh, and no batch is taken to move the window. The gate is as it was, so the model that is served still keeps the promise.
A pause counts only from an attempt's first version, when the nodes know their room. Two of those three streams then peaked at 288 to 386 MB, and the third at 447. With a limit of 1,400 or 1,750 MB each was refreshed.

**Cost:** The bound is for the worst stream, so a cluster may refuse that would have fitted. While [dead labels were priced too](rolling_upgrade_refuses_with_room.md),
one of 875,000 cells of `spoofed-flood` had peaked at 429 of 700 MB and gone on, and those of 736,000 and 934,000 waited for a higher limit.

**A doubled limit may still refuse,** and rightly. At rank 64 the refresh peaked at 879 MB, which with the room for a failure fills 1,400.

**What 0.5.0 left:** A refresh without which no version could be published still ran, since a node knew its room only once a version had been published. [0.6.0 holds that one back too](upgrade_keeps_poor_model.md).

**Test:** `test_that_search_waits_for_a_limit_that_holds_it_and_reads_go_on` in `tests/upgrade/test_upgrade.py`. Its forerunner peaked at 515 of 330 MB without the fix.
Also `TheFirstRefreshAfterAnUpgradeIsPricedByLabelsAtALowRank` with its neighbours, and `ALackOfRoomToRefreshComesFirstAndOutlastsARestart`.
