# crash_gives_all_tiles_to_small_members

**Found by:** a model testing the fixes to memory limits

**Open.** When the only large node of three crashes, the two small ones take all tiles, and pass `--memory-limit-mb`.

**Cause:** `find_small_workers` compares with the owners that are present, and there are none. A node with no share asks for no least number of workers.

0.4.0 overfills them when they join.
