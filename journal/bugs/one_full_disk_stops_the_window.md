# one_full_disk_stops_the_window

**Found by:** two models, testing the core and the files

**How it showed:** With one full disk of five the window never moved, until memory was full everywhere.

**Cause:** Every worker drafted its file of a pack on its own disk, although the coded pack is written around a full one.

**Fix:** A worker that is short of disk drafts in memory. Sparing that worker would have moved all of its tiles, perhaps to nodes with no room. Sealing still needs room on every worker, so old bins stay in memory meanwhile.

**Cost:** That worker holds its file of one pack in memory for the length of the filing, outside the budgets.

**Test:** `test_one_full_disk_of_five_does_not_stop_the_window` in `tests/storage/test_history_room.py`.
