# k21_small_node_refuses_for_good

**Found by:** a model testing cells and memory

**Open.** K21. The reserve scales a young tensor's search, which is mostly a fixed cost, with the share, and is measured
again only when entries come. No fix was tried. Keeping the memory limit made small nodes refuse earlier still: one of
300 MB now fills at about a million cells. The script rests on a threshold, and shows it only in some runs.

**Test:** Its script in `tests/known_issues/`.
