# memory_outside_the_budgets

**Still open,** and smaller. Flows with no pattern can take a small node's resident size 30% past its memory limit.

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

**What is left.**

- The excess is now spilled pages, which one work item maps between two trims. A control group should reclaim them, but that was not tried. Smaller samples on small nodes would remove them, at some cost in fit.
- Those pages count as the node's own in `MemoryWatch::look`. One run refused a batch for a moment at 1.9M cells, probably for that reason.
- The root of a survey holds several copies of all findings, with no price: about 80 MB for 20,000 scans. A long worm took a node of 400 MB to 417.
- The ids of batches with no cursor have no price either.

**Test,** expected to fail: `test_flows_with_no_pattern_keep_within_the_memory_limit` in `tests/known_issues/test_unbudgeted_memory.py`, with `--issues-at-scale`.
