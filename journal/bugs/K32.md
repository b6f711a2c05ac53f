# K32

**Found by:** the measurements of release 0.4.0

**How it showed:** `background_balance` was 1.39 on nine nodes, against 1.25. That figure is the processor time of all background
threads: refreshes, surveys and checkpoints.

**The wrong guess** was that the planner counts cells and not the core's rows. In the runs that missed the limit the busiest node was always the root, while
the other eight were close: 26.0 s against 18.7 to 20.1. A profile of each node showed no kernel among the root's excess.

**Cause:** up to eleven workers, the tree has one level, so the root alone merges every part of a sum. Two merges were dear:

- A survey's counts (`findings::sum`), which was most of it. For each child the root decoded its whole sum so far, added to it, and encoded it again.
- The heaviest slices of a refresh's miniature. For each child the root hashed both lists and sorted the result, though both were sorted already.

**Fix:** the root keeps a survey's sum decoded, and merges the slices in one pass. The messages and the results are as before.

    tidecp bench --window W --nodes 9 --threads 1 --rate R --readers 20

| W, R | Before | After |
|---|---|---|
| 100M, 400k | 1.31, 1.33 | 1.20, 1.19, 1.14 |
| 300M, 600k | 1.30 | 1.17 |

These are single runs on one busy machine, and the two builds also differ in other fixes. In the profiles at 100M the root went from 1.33 times the others' mean to 1.14.
What remains is its share of the merges, and the nodes that count most of a heavy scanner's fibres.

**Not shown:** the 1.39 at a billion nonzeros, and the 1.44 at 30 billion, were on separate machines, whose speeds can differ twofold. Neither was run again.
If the root still stands out there, the next step is to deal a source's fans among the workers, each of which then adds and judges its own.

**Tests:** `Report.TheRootReadsEachMembersPartOfASumOnce` counts the items that the root codes: 10 on nine members, and 98 without the fix.
`test_a_refresh_is_balanced_on_nine_nodes` in `tests/operations/test_bench.py` runs the billion, with `--issues-at-scale`. It has not been run yet.

**Cost:** none known.
