# wide_patterns_count_some_cells

**Found by** a review of what patterns miss. It is mended for sweeps, and **open for scattered labels and for sources**.

**How it showed:** a sweep of 300 hosts on two ports had 580 cells, where a query gave 600. The source called 20 of those in every hour, so they did not stand out. With 250 hosts the figures were right.

**Cause:** a pattern keeps 256 labels of a mode, and only one that knew all of its labels was counted again.

**Fix:** destinations or ports that fill half of their range stand for that range, as they already did in filters. Sources do not, since a host would then be named for being near others.

**Tests:** `test_a_pattern_counts_all_cells_of_its_labels_and_hours` and `Detector.AWideSweepCountsTheOldFibresAmongItsTargets`.

**Open:** to count 300 scattered hosts, the pattern would have to store them all. That only moves the limit, since a flood has millions of labels and the list lies in the control log.
