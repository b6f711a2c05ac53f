# k30_full_cluster_stops_after_two_losses

**Found by:** a model testing cells and memory

**Open.** K30. Room is kept for one failed peer only, so a full cluster of five that loses two does not publish what it
has acknowledged until one returns. Nothing is lost. No fix was tried.

**Test:** Its script in `tests/known_issues/`.
