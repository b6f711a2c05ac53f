# memory_outside_the_budgets

**Fixed,** but for an inventory and very large sources. Flows with no pattern took a node of 100 MB past its memory limit.

**Reproduced** by a model writing tests of the open bugs. A node of 100 MB at rank 32 got random flows among 20,000 hosts until it refused, after 3 million. Its peak was 149 MB.

**Cause,** from heap profiles. A search's samples have the same size on every node, and lay in plain vectors, which cannot spill. Drawing seeds took about 45 MB. From 2 million cells on, `Grain::weigh` took 97 MB, partly for hash tables with a place for each sampled cell, though there were only 20,000 labels.

**Done.** Those arrays now spill, and the tables follow the labels. The peaks below are in MiB, from one run each with two threads, under the profiler on a busy machine. The last column was polled, as the resident size set new highs, so it may miss a peak.

| | Cells | Resident | Without file pages |
|---|---|---|---|
| Before | 1.9M | 128 | 96 |
| | 2.5M | 179 | 157 |
| Seeds spill | 1.9M | 118 | 64 |
| | 2.2M | 172 | 125 |
| `weigh` too, with the first 2M sent without waiting | 2.5M | 130 | 72 |

**The second attempt.**

1. Every block of a MiB or more can spill, since `operator new` asks too (`base/spilling_new.h`). That covers messages, snapshots, sums and tables. They spill only after the arrays.
2. A thread trims during long steps, such as a copy or a sort.
3. Arrays leave up to 64 MiB for the pages of those that have spilled.
4. Near the ceiling the allocator is asked too. A replay had reserved 120 MB before it filled any, so the resident size did not show them.
5. Surveys [count held scans in pieces](findings_pass_memory_limit.md), and the ids of batches with no cursor have a price (`test_ids_without_cursors_count_as_needed_memory`).

The node of 100 MB, one run each on a busy machine:

| | Peak at 1.5M cells | Later |
|---|---|---|
| Before | 111 | 131 when full |
| With 1 and 2 | 100 | 101 at 1.8M |
| With 3 too | under 98 | 101 at 2.8M |
| With 4, and trims that begin 5 MB sooner | under 93 | 102 at 2.1M |

**A restore** of 1.6 million hosts at rank 64, into a node of 500 MB, was thought to hang. It published after 102 s on one thread, but peaked at 533 to 560 MB in four runs. The kernel cached the files in large pages, so one work item mapped them faster than any trim could follow. An array's file is now cached in small pages first. Side by side, one run each, that gave 453 MB in 82 s, against 560 in 95. `MADV_RANDOM` gave 456, but would also stop reading ahead once pages are really on the disk. The test is `test_a_restore_into_too_small_a_node`.

**What is left.**

- With small pages the node of 100 MB still reached 102. The excess was mapped pages when it was last looked at, before step 3. A control group should reclaim those, but that was not tried.
- Blocks under a MiB never spill.
- An inventory's matrices come from `malloc`, and take up to 35 MB. Neither they nor the reading of a very large source were worked on after 0.8.0.

**Test.** `test_flows_with_no_pattern_until_it_is_full` in `tests/memory/test_memory_limit.py`, with `--issues-at-scale`.

**Run again for 0.8.0,** once: the node of 100 MB peaked at 103. With [the two changes for small nodes](../margin-of-small-nodes.md) it peaked at 96 and 95, in two runs.

## After 0.8.0

- **A full disk** took a node of 90 MB to 98.7. It now has [a reserve](../spill-reserve.md). The test is `test_work_still_spills_after_another_program_has_filled_the_disk`.
- **Threads.** Under one light load a node of 250 MB rested at 65 MB with 2 threads, and at 156 with 64, which is 1.4 MB each. To price them would leave a small node on a large machine no room at all, so a node uses at most one for each 32 MB. Before that, `test_a_small_node_on_a_machine_with_many_cores` had its query refused.
- **Triage, sensors and tokens** count as needed memory (`test_triage_counts_as_needed_memory`).
- **The decoder** of objects already keeps to its budget, by `strips_that_fit`. A plain [read of an object](restore_passes_memory_limit.md) did not.
- **Every run of the tests** now fills a node with noise, and another before and after a restart. The longer forms still need `--issues-at-scale`: a fill with noise among 20,000 hosts had not ended after 170 s, even at rank 4. The check that a restart makes at most 5% more room cannot be made small, since one batch is a fifth of what a node of 120 MB holds, and such a node took one more.
