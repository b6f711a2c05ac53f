# small_nodes_misjudge_memory

Open. Found by a model measuring 0.6.0. A node of 300 MB can pass its limit by 6%, and a lone one of 600 MB refuse at a third of it. See journal/memory-budgets.md.

- **Fix.** None has been tried since. A search's samples now spill (`memory_outside_the_budgets`), which may lower both peaks, but these cases were not run again.
- **Test.** The two with `small_node` in their names, in `tests/test_known_issues.py`, with `--issues-at-scale`.
