# A node's memory in a large cluster

## The problem

With 31 billion nonzeros on 200 nodes, cells and labels took 9.0 bytes a nonzero and the process 15.6, against a target
of 12. A full refresh took a node from 2.9 to 4.6 GB, or 1.6 times, against 1.5. One node with a billion meets both. We had no
profile of that cluster, and could not run it again.

## A stand-in for one of its nodes

Two or three local nodes would not do: each would own millions of rows, where a real one owns under 200,000. So 64 processes ran
on four cores with `--partitioning naive`, and **only one got cells**, in 75 tiles. It had one node's share of `--entries 48G`
(seed 91): a 200th of the sources, and a 200th of the fibers of the scanners and heavy hosts. The others owned and relayed rows.

That took a patched build, which is not kept. It thinned the stream, never barred a slow node, and scaled the thresholds for faint
rows, heavy sources and the sample of seeds to what a member of 200 would have. The node was bulk loaded, took 4.5M entries (the
real ten minutes) at 40,000 a second, and ran a full refresh at 7,500 a second. It held 157.5M nonzeros, and named 14.0M destinations.

| Before | The real node | The stand-in |
|---|---|---|
| Cells and labels, bytes a nonzero | 9.0 | 8.7 |
| Fit | 0.46 | 0.45 |
| The process, bytes a nonzero | 15.6 | 10.5, and **15.0** once its huge pages were whole (below) |
| A full refresh, over the figure before it | 1.6 | 1.65, 1.65 |

It lacks TLS, readers, 136 of the peers, and the ledger and fragment index of 200 times the batches. From the sizes of
their buffers and records we **estimate** those at 200 MB, or 1.3 bytes a nonzero. It also has fewer nonzero destination rows to
receive, since only its own sources make them.

## Where it went

jemalloc's heap profiles, in MB. Each column is one run.

| At rest | Before | After |
|---|---|---|
| Runs of cells | 1,010 | 840 |
| Dictionaries | 360 | 230 |
| Recent changes, and the allocator's rounding of runs | 140 | 60 |
| Factor rows of all readable versions, of which 17 are live | 25 | 85 |
| The rest: code, stacks, the allocator's books and freed pages | 120 | 100 |
| **Resident** | **1,653** | **1,313** |
| Holes in huge pages | 704 | 218 |
| **Resident once the kernel has filled those** | **2,357** | **1,531** |
| Bytes a nonzero, rows included | 10.5 to 15.0 | 8.3 to 9.7 |

The rows differ by the moment of the profile, since their code did not change.

We had suspected the recent changes and old versions' rows. At 7,500 entries/s a node, both are small, and they were left alone.

**The largest share was in no profile.** jemalloc runs on huge pages, and gives back the holes that freed runs leave. Linux's
`khugepaged` then makes any huge page whole again if one small page of it is in use, at about 100 MB a minute. jemalloc still counts
the holes as returned. Short runs never show this. We did it at once with `MADV_COLLAPSE`, and got the real node's figure. That
this is what happened there is an inference: that run lasted long enough, and its figure crept up.

| Option | Verdict |
|---|---|
| No huge pages | Not built. Every bulk path was tuned on them, and a system may impose them anyway |
| An arena for runs | Not built. Merges would leave their holes there |
| Mark each hole as not huge, from the allocator's hooks | Not built. It splits mappings without bound |
| **A large run is a mapping of its own** (694742f) | The kernel cannot fill what is unmapped. A run is now one block, so it is not rounded either |

The holes that remain are among small runs, rows and messages.

**Labels** took 16 bytes and 8 to 16 for their slots. A key that fits in 48 bits now takes 6 bytes, and any other 22. Spare
bits of a slot hold a tag, so a large table may be four fifths full. That gives 16 bytes a label on the standard stream, for 26. Reading
a label without a branch was tried, and took the digest from 7% of a store's time to 9%.

**Filters** took 1.25 bytes a cell, mostly for hours that no entry names any more. A merge now leaves out of its filter the time bins
older than all in the tile's newest run (8e8e725). An entry for such a bin searches the run instead, and the next merges take
that bin in again. So a tensor with no order in its last mode keeps whole filters. A tile that was just restored has them too.

## A refresh

Most of its peak was one dense row for each destination that a nonzero source reaches, 128 bytes beside the 60 that the label's
cells take. Next came a relay's dense rows for all the labels that it serves, and the cells that a sweep set aside, which
[the kernels](kernels.md) no longer do.

| Option | Verdict |
|---|---|
| Half the columns at a time | Not built. It saves only half |
| Send and use some labels at a time | Not built. Each mode's pass would send the rows again |
| **Keep the rows packed as they came, and unpack a *slab* of labels at a time** (55c7e63) | A slab takes a byte for each cell, whatever the rank. Each is one more pass, which skips the blocks outside it (63a879a) |

A relay now has rows only for the labels that pass through it (b9c3d66), and the threads' copies of a slab are small (36afa9a).

| Resident MB, before and at the peak of a full refresh | Before | After |
|---|---|---|
| Restarted from one saved state, alternately, as of c22e59d | 1,581 to 2,603; 1,568 to 2,593 | 1,303 to 1,829; 1,307 to 1,833 |
| Its processor seconds | 12, 19 | 18, 21 |
| The fit that it reached, from 0.4528 | 0.453301, 0.453301 | 0.453301, 0.453301 |
| After the load, as of 36afa9a | | 1,313 to 1,841 |
| The peak of the bulk load | 4,409 | 2,090 |

So a refresh takes 1.4 times the figure at rest. The load average went from 60 to 750 during these runs, and moved the same build's
time by more than the builds differ. A profile put the slabs' extra passes at a fifth of a refresh before they skipped blocks,
and we have no quiet measurement since. The bulk load's old peak is too high, because that first build had no scaled thresholds and
so scouted all cells.

## On 16 machines

[The figures of 0.3.0](figures-of-0.3.0.md#memory) have a run in which real nodes, with TLS and readers, each held that many cells (3cdb840): 9.5 bytes
a nonzero under load, and 1.38 times that at their peaks. It is the stand-in's complement, and no repeat of the 200.

- Its stream was of 4.8G entries and not 48G. Cells and labels took 6.2 bytes, and a full refresh 23 s at most, against 96 s on the 200. So it says
  little about slabs and dictionaries. The larger stream would have given each of 16 nodes twelve times its share of rows, in a tensor two hours old.
- A node took 94,000 entries a second and not 7,500. The stream alone added 1.6 to 2.7 bytes a nonzero to the idle figures, most of it within ten seconds.
- The processes were five minutes old at the end, so `khugepaged` had had little time. Those that did the six-minute bulk load came to rest at 7.1 bytes.

## What is left

- With the estimate above, a real node would take 9.6 to 11 bytes a nonzero. The 31 billion have not been loaded again with these changes.
- Labels do not shrink with a node's share. On 1,000 nodes the same tensor would leave each 31M cells and some 7M labels,
  and the fixed costs would weigh five times as much. We expect that to miss 12 bytes. With 1.3 billion nonzeros, a node of 1,000 took
  58 MB when empty, 150 MB after the load, and up to 230 under it, of which cells were 16. We have no profile of the rest.
- A tensor of a few million nonzeros is all fixed cost: 100 bytes each on three nodes.
- The store's own speed did not fall. Side by side on a busy machine, `store_bench --entries 120000000 --tiles 24 --round 400000` took
  334 ns an entry to apply and 193 to merge before, and 278 and 156 after, in one run. The generator's share of that profile also fell by
  a tenth, so about half of the gain is the core's luck. Its profile is flat: the dictionary 17%, the merge's heap 15%.
