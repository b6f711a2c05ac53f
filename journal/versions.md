# Rows and versions

## The problem

A version is published every round, stays readable for 10 s or while pinned, and must be on two nodes
first. A round changes only the rows that its batch names, out of tens of millions. So a version has to
cost what changed, in memory and on the wire, while rounds look rows up at random and readers ask for
the strongest labels of each new version.

## Layers

Rows are immutable layers, shared between versions and merged by size. A table updated in place would
need an undo log for each live version and a lock against readers; that was not built.

A layer is sorted by hash, so a tile is a slice. The plan was to look keys up by interpolation in that
order. But a node owns a few narrow ranges of positions, so its hashes are far from uniform. Each layer
has an open-addressed index on the lower half of the hash instead, at 16 bytes a row. A key lies next to
its packed row, so a hit costs two cache misses, and `gather` overlaps them for 64 keys.

`rows_bench`: 5 million rows of width 32 with 3 nonzeros each, and 200 rounds of 100,000 uniformly
random keys, which is the worst case for merging. One thread with jemalloc on a busy shared machine;
nanoseconds a key, as the range of three runs.

| | `gather` | `with` | `patch_from` |
|---|---|---|---|
| Growth 4, patch by comparing layers | 131-136 | 615-669 | 301-335 |
| Growth 4, patch from the merge's origin | 107-153 | 561-851 | 22-32 |
| Growth 2 | 139-171 | 493-578 | 44-54 |
| Growth 1 | 154-170 | 358-406 | 36-38 |

A round pays `with` twice, on the owner and on the backup, so a lower growth is faster. Growth 1 lets
hidden rows take as much memory as live ones, and growth 2 half as much, which decided it at first. Such a row
takes 48 bytes, against 144 for a dense row and its key.

That counted the wrong memory. Recent versions keep every merged layer, which came to twenty times the
live rows ([measured](one-machine.md#memory)). Now a layer waits until the newer ones are three times its
size, and the oldest until they equal it. In one run, that took `gather` from 131 to 185 ns and `with`
from 354 to 239.

The merge into the largest layer is in the round's path: 0.6 s for 5 million rows on one thread, and it
runs on all threads. If that shows in p99 freshness, merging in the background is the next step.

## Staging

The backup is sent a patch against the last version that it confirmed, and merges by itself. Sending
"the new layers" fails whenever a merge has just made a large one. `patch_from` skips the layers that
both versions share and compares the rest, which is right after any number of changes, but cost half as
much as the merges. So a merged layer remembers the small layer that caused it, and comparing is the
fallback. A test holds a stage to 22 bytes a changed row over 100 rounds.

## Reading

- **Strongest labels.** Each layer ranks its components once, so a version pays for its new layer. A
  layer's list is read until it falls below the k-th best so far, and is deepened if newer rows hide it.
- **At 1,000 nodes** the top 64 of 32 components and 4 modes from each would be about 120 MB a version
  (an estimate, at 15 bytes a label). Rows are dealt by hash, so each node is asked for 3k/N + 4 labels,
  and only a node whose labels all make the cut is asked in full. The answer stays exact. [Readers](readers.md)
  says who merges them.
- **Exports are paged by key** from all owners at once. Fetching and sorting a whole factor would hold
  gigabytes on the reading node. The price is that an export can fail midway, and can outlast its
  version, so each page keeps the version for 30 s more.
- **A read hedges to the backup after 20 ms**, and goes there first until the owner is heard again.
