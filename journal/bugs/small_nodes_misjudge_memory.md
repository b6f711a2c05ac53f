# small_nodes_misjudge_memory

Open. Found by a model measuring 0.6.0. A node of 300 MB can pass its limit by 6%, and a lone one of 600 MB refuse at a third of it. See journal/memory-budgets.md.

- **Passing the limit** did not show again after [the changes to spilling](memory_outside_the_budgets.md). The lone node peaked at 494 MB, against 605 before them. Three of 300 MB had peaked at 245 with over 8.8M random cells, but were not run until full. One run each.
- **Refusing early** remains. That node is full at 1.8M cells with about 200 MB resident, since a refresh takes the rest.
- **Tried:** letting a lone node hold the excess of a half, as a survivor does. It took 4.9M cells and peaked at 533 MB, but was then full with 230 to 270 MB resident, which the test would not pass either. It would also lose a third of its room whenever its disk ran short. So that was not kept. A fix needs a search of a young tensor that takes less.
- **Test.** The one with `small_node` in its name, in `tests/test_known_issues.py`, with `--issues-at-scale`.

**Run again for 0.8.0,** once: the lone node was full at 1.76M cells with 222 MB resident, after a peak of 399.

With [less of its program resident](../margin-of-small-nodes.md), it was full at 1.95M cells with 159 MB, after a peak of 458.
The test of three nodes passed without filling them: it stopped at 1.6M cells and 134 MB, when they asked for smaller batches. It now sends those, down to 50,000 rows, as `test_flows_with_no_pattern_until_it_is_full`. They then had 15.8M cells after a peak of 262 MB, and were still not full.
