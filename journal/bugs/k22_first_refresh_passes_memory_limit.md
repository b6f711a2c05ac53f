# k22_first_refresh_passes_memory_limit

**Found by:** a model testing the stored cells (K22)

**How it showed:** An empty node of rank 128 with a limit of 300 MB was sent a spoofed flood, and reached 377 MB with
50,000 cells.

**Cause:** There were two. A search made its widest moves whenever there were under 150,000 rows, whatever the rank and
the memory. We measured about twelve dense copies of the rows then. And a node scaled the rise of a refresh by its
share, whose rows are packed, and capped it at 16 times that. A refresh unpacks them: a share of 20 MB needed 700.

**Fix:** Those moves are made only if twelve copies fit 40% of the limit, or the rows are few beside the cells. A rise
goes by the rows unpacked. The script's node now peaks at 237 MB.

**Test:** `Effort.TheWidestMovesAreLeftOutIfTheirRowsDoNotFitTheMemory`, and
`HeadroomTest.ARiseIsRememberedThoughTheRowsThatCausedItPackSmall`.

**Cost:** A node of under 580 MB at rank 32, or 2.3 GB at rank 128, may search a flood less widely. Small nodes also
refuse earlier, since they now keep the room that their refreshes were seen to need.
