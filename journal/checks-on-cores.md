# Checks on cores

It finishes [the search on a core](search-on-a-core.md), and replaces the miniatures of [probes](open-bin-probes.md) and [looks](looks.md).
Times are processor times on a machine that was two to four times oversubscribed, and each is one run.

## The problem

After the search had moved to a core, probes and looks still used two kinds of miniature, with a third way to choose labels. Their scouts were collective, so a look took hundreds of hops, and a check 1.8 s on [48 machines](where-the-time-goes.md).
Tensors under two million cells, and raw counts, had no miniature, and so paid a full refresh after each 2 to 6% of growth. On the standard stream at 30M cells, checks and refreshes took 1,900 ns an entry.

## The design

| Part | File | What it does |
|---|---|---|
| Plan and verdict | `check` | Chooses between a probe and a look, and keeps the watch |
| Debt | `debt` | The gate's bound, from figures alone |
| Scouts | `inspection` | On the root, with no message |
| Core | `core_labels`, `core_tensor`, `cp/slices` | One draw, for probes, looks, searches and random starts |

A probe's core is of the open time bins. If those are over a third of the tensor, or files are missing, or the model leaves out a decisive pattern, it is of the changes since the last look. A look's is of all cells.
The members send the kept cells and rows to the root, and get its verdict back. Everything in `cp/search` below a core is now for a team of one.

**What is kept up is the slices' energies, and not the core.** Three designs for keeping the cells were weighed, and none was built:

| Design | Why not |
|---|---|
| Fixed labels, with a floor for new ones | At 120M cells a floor of one cell keeps 0.2 of the 4,800 hosts of a pattern that matters. A floor that is high enough is the old miniature, which grows with the tensor |
| Labels join as they become heavy, without their old cells | Within one bin that is no longer a sample of labels, and a pattern of rank 1 does not stay one |
| Scout only the changes | The bound then has a cross term, which [was most of the debt](gate-cost.md#a-tighter-bound) |

A fresh draw needs two passes. The first, for the slices, took 60 of a probe's 83 ms at 30M cells, and is now done once for each change. The second only tests bits, and took 5 ms. The root's scouts took 5 ms.
So a probe still rereads the open bins, at about 1 ns a cell. In return nothing that matters is lost in a failure or a move: the slices are checked against the number of cells, and read again if they are off.

## Raking

A service of 0.4% of the energy keeps about 20 of its clients, so its energy in a core was off by a fifth. That is why a core needed a pool of patterns, lifted by a sweep of its own, and why leads were often false.
But the draw knows each kept label's exact slice, and a service's servers are kept whole. So the clients' weights are moved until the servers' slices are right, which takes six passes over the core and none over the tensor.

| Looks at the standard stream, 8M to 25M cells | Error of the components' energies, root mean square | Best find over the weakest component |
|---|---|---|
| As drawn | 7.8 to 12% | 1.01 to 1.37 |
| Raked | 2.0 to 3.1% | 0.78 to 0.91, until a new service came |

The pool is deleted, and a second core is drawn only if the lift has disagreed with the first.

## What failed, and wrong guesses

**A phantom rival.** A search reported as its best rival any find below the weakest component, also one that had since become that component. In a miniature's time that only raised the debt. Now it passed for a decisive pattern and forbade every look. Finds from before a gain no longer count.

**Weighted seeds miss light patterns.** A miniature's seeds went by the true values, and a core's by the weighted ones. Among 2M strays a look found 6 of 14 small scans, where a miniature found 10 or more. Leaving a cell's own weight out of its fibre's sum gave 7, since sums that collide in the table brought it back. The fine seeds now go by true values alone, and the test passes.

**Random starts are not far behind.** We hoped to stop after eight if none came near the model. On a spoofed flood each came within 0.03 to 1.3 allowances, and none gained anything. So their distance says nothing.
