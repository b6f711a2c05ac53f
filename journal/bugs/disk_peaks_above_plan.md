# disk_peaks_above_plan

Open. Found by a model measuring 0.6.0. Disk use peaks at 18 to 23 bytes a cell. See journal/disk.md.

**Which copies make the peak.** `bench/disk.py --entries 240000000` puts 167M cells on nine nodes. Each column is one run, at machine loads of 20 to 60.

| Bytes a cell | As it is | With local copies cleared |
|---|---|---|
| The load's peak | 18.2 | 14.1 |
| Of that: coded files; their local copies; the log and the open bin; the rest | 8.8; 4.9; 3.9; 0.6 | 6.7; 2.9; 3.8; 0.7 |
| The next hour's peak | 18.7 | 14.9 |
| Of that | 10.0; 5.6; 1.1; 2.0 | 10.0; 1.5; 1.8; 1.6 |
| The load's seconds | 188 | 630 |
| Its processor seconds | 482 | 2,119 |

I expected to find something that is freed late. But the coded files and their local copies alone reach 15.6, so no schedule of saves can meet 16 at this size. The code protects the cells, which leaves the local copies.

**The attempt** is the commit "Try clearing local copies to keep within the disk's plan", which the next one undoes. A node cleared copies while its folder had over 14.5 bytes a cell and 250 MB, and read those files from the other nodes.
It meets the plan, but the load took 4.4 times the processor time, and would do so beside any amount of free disk. A cluster that is sized for its feed would fall behind it. That is worse than a sixth more disk, so it was undone.

**Not built.**

- Clearing copies only once the disk is really short. That would not lower the peak on a roomy disk, and would slow down every cluster that fills.
- Leaving the indexes out of a writer's own copy. They are a fifth of a file, which is 1.1 of the 2.7 bytes needed.
- Making a worker's own file its fragment. That saves the whole local copy at no cost in reads, and is the fix to try. It needs a new layout of objects, whose chunks now go round all nodes, and with it new repairs, scrubs and backups.

**Test.** `test_the_disks_never_hold_over_16_bytes_a_cell`, in `tests/test_known_issues.py`, with `--issues-at-scale`.

**Run again before 0.8.0,** once, with the same 167M cells: the load peaked at 19.0 bytes a cell, and the next hour at 19.4.
