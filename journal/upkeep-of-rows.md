# What rounds and flushes still cost, and what caps a large node

This follows [cheaper rounds](cheaper-rounds.md). Times are processor time on a machine with a load of 50 to 180 on 32 cores, where a cache miss is dear and one build's figures move by a tenth or more.

## The problem

At 100M cells of the standard stream, this much of a node's time went to the model's upkeep, in ns an entry. The floor had been put at 100.

    python3 bench/stages.py record FOLDER build/tidecp --window 100M --timed-hours 3 --rate 600k --nodes 1 --threads 5 --seed 4401

| | One node | Nine, over two hours at 400k entries/s |
|---|---|---|
| Flushes | 223 | 329 |
| Quick rounds | 91 | 304 |
| The same two, for the changes that a refresh missed | 49 | 104 |
| Solving the hosts, nearly all of it just after a refresh | 87 | 175 |
| Encoding rows for the log and for other nodes | 25 | 69 |
| Counting rows for the memory's forecast | 4 | 37 |

## What there is to do

Counted in a flush of 3.5M changes, and in a quick round of 383,000:

| | Named | Stepped | Stored | Read by analysts |
|---|---|---|---|---|
| A flush: sources | 220,000 | 114,000 | 114,000 | 104,000 |
| Destinations | 500,000 to 640,000 | 70,000 to 110,000 | 50,000 to 85,000 | 5,000 |
| Ports | 33,000 | 48 | 47 | 45 |
| A quick round: sources | 8,000 to 27,000 | 7,000 to 18,000 | The same | |
| Destinations | 3,400 to 9,400 | 1,300 to 3,200 | 300 to 600 | |

A row has 10 nonzeros of 32. A quick round keeps 4 to 12% of its cells, more as the hour fills.
**Every second flush also read the open bin again, which was 70% more cells, and corrected 3 rows of 104,000 at most.**

## What each change gained

| Change | Before | After | Where it was measured |
|---|---|---|---|
| A calm bin is read again ever more rarely | 279 | 243 | Flushes in `fit_study` at 45M cells, side by side. It was read twice in three hours |
| The same | 500 | 400 | At 5M cells |
| A quick round's sums use the sweeps' kernel, and its own is gone | 16.6 | 12.5 | At 45M cells |
| No solve of the hosts after a refresh, unless a sample calls for it. [Sweeps now end with them](search-on-a-core.md) | 2,090 | 1,820 | Full refreshes of `many-campaigns` at 5M cells. On `drift`, 13,450 and 11,810 |
| A refresh keeps what flushes have learnt of the stream, so the next is not hastened | 3,020 | 1,780 | Flushes of `drift`, in the same pair of runs |
| Rows are encoded in one walk, on all threads | 31 | 26 | On the node below. The walk waits for memory, which we had not expected |
| Rows are counted from a sample a quarter as large | 7.7 | 1.2 | The same |

On a node, the build before all this and the one after it ran side by side, once, on three busy cores each. The later one also has [cheaper refreshes](search-on-a-core.md), to which most of the gain in missed changes and in solving the hosts is owed.

    python3 bench/stages.py record FOLDER PROGRAM --window 100M --timed-hours 3 --rate 450k --nodes 1 --threads 3 --seed 4477

| | Before | After |
|---|---|---|
| Flushes, and joining them | 374 | 284 |
| Quick rounds | 217 | 170 |
| Staging and the model's log | 64 | 53 |
| The changes that a refresh missed | 131 | 57 |
| Solving and checking the hosts | 209 | 25 |
| All | 995 | 589 |

**An earlier pair, an hour apart, showed no gain:** flushes took 223 and 240, and quick rounds 91 and 138. The machine's load moves one build by that much, so only the side-by-side figures compare. The later run also solved the hosts once.
In a third run one flush of 19 read a bin again. There the second expiry by subtraction in a row left 9% of the destinations and 1.3% of the sources over 6% off, until the next flush's sample had them solved.

**Calm.** Each reading waits until the calm has lasted three times as long as at the last one. A reading that corrects rows ends the calm, and so does a step that changes a component's product with the changes by a tenth.
That product is in the books already, and it is just what the other modes' sums have missed. On the standard stream the destinations' step changed it by 0.1% at most, and the sources' by 6%. Under a scan of `classic` it was 50 to 70%.

The share of rows within 10%, at the worst of 20 checks at 5M cells, or of 6 at 45M. Pairs are sources and destinations.

| Stream | Before | After |
|---|---|---|
| `classic` 78 | 99.66%, 99.94% | 99.66%, 99.94% |
| `drift` 9103 | 99.51%, 97.26% | 99.57%, 98.36% |
| `standard` 9104 | 99.99%, 99.81% | 99.99%, 99.81% |
| `standard` 7311, at 45M | 99.99%, 99.75% | 99.99%, 99.66% |
| The same over four hours, with expiry by subtraction and 14 checks | 99.90%, 98.71% | 99.90%, 98.71% |

`bench/pinned_fit.py` at 2M cells on three nodes, with seed 9431 and refits of 30 sweeps, gave at worst 0.999 of the best refit on `standard` and on `communities`. The reported fit erred by 0.0004 at most.

## What a large node waits for

Timing on busy cores says nothing of 32 quiet ones. So a patch had each parallel loop note its items' processor time, with 32 threads configured. A loop's *span* is its longest item, or a 32nd of them all.
These are ns an entry, at 100M cells in batches of a million. At 10M entries/s a round has 100.

| | Outside of loops | Spans of the loops | The longest of those |
|---|---|---|---|
| A round's model step, and joining flushes | 6.5 | 14 | Stepping rows 3.4, the sums 3.3, numbering labels 2.9 |
| A flush, which runs beside the rounds | 14 | 16 or more | Clearing matrices 3.6 |

In a node's profile, all that the rounds' thread does outside of loops was 22 ns an entry. So the model's step needs no splitting by tile, and overlapping it with the next delivery could save a fifth of a round's time at most.
**That was not run on 32 cores.** At 3,000 ns an entry, 10M entries/s need all of them, so the node's whole cost is what caps it.

## Tried, or weighed and not built

| Idea | What came of it |
|---|---|
| Leave out of a row's products those sums that could move it by under a fifth of a negligible entry | Built. At rank 128, rounds took 3.33 us against 3.26, and flushes 7.12 against 7.06. The step is some 45 passes over the row, and the products are a fifth of it |
| A flush decodes its cells once, into lists for its three passes | Decoding and renumbering are 7 of a pass's 21 ns, and writing and reading the lists would take 4. Adding is 11 to 12 ns a cell in every mode, all of it misses |
| One pass for all modes, from the rows before the flush | A scan's victims are new in each flush, so its scanner's sums would lack them. Exact rounds exist for that |
| Ports and destinations in one pass | It saves about 10 ns, and a port scan would then need a pass of its own |
| Pass over the silent destinations' rows by their verdicts | 15 ns at 100M cells and 4 at 300M, and only on one member |
| Flush half as often | Twice the share that waits is then over 8%, so every row is restless. Raising that limit spends the margin of the rows' promise |

**Wrong guess:** That the matrices of rank 128, which miss the first cache, made its step slow.

## What stands in the way

The floor of 100 is missed by about three times. A flush at 100M cells on one member, in ns an entry of 217, of which about 50 were for reading bins again:

| Work | | Bound by |
|---|---|---|
| The destinations' sums | 59 | A cold row for each faint one: 85% of those sums are then dropped |
| Stepping and storing rows | 53 | 500 ns a row, in some 45 short operations |
| The sources' and ports' sums | 53 | Rows that miss the second cache, and posting cells between threads |
| Looking up and unpacking rows | 31 | A miss for each layer |
| Finding the labels that are named | 12 | One more pass |

No function has over 13% of it. The costs by the row fall as the tensor grows, and those by the cell do not.
On nine nodes, a fifth of a quick round and of a flush is sending keys and numbering them at their owners, anew each time. Owners that kept those numbers between rounds would be the next design to try.

**Other loads** are bound by the search, and not by this. The shares are of a node's time in `bench/workloads.py`'s cases, on busy cores on which each fell behind:

| Case | us an entry | Full refreshes and looks | Solving the hosts after them, now gone | Rounds and flushes |
|---|---|---|---|---|
| `wide-logs` | 47, and 56 in 0.7.0 | 88% | 7% | 1% |
| `rank-128` | 44 | 71% | 6% | 6% |
| `five-minute-bins` | 8.6 | 58% | 2% | 4% |
