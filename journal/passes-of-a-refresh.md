# The passes of a refresh

It follows [a refresh in few passes](few-passes.md) and [K8](bugs/K8.md#at-any-size). Times are processor times on a machine that was about twice oversubscribed, and each is one run.

## The problem

On 12 machines with 660M cells each, a load's refresh took 135 s and an expiry's 188 s. Of those, 44 and 33 s came after the sweep, in K8's solve of the hosts. Its log said that **1.6M of 2.6M destinations lagged,** just after a sweep had solved them.
The model was then suspect, so the next flush solved all hosts again, for 79 s, until it was cancelled.

To count the passes we wrote each hour of the standard stream to a sealed file for each member, and ran the refreshes on those. `fit_study --seal --verbose` prints the same counts for a stream.
A *full-size member* was made by giving the generator the destinations of 30 billion cells: 13M of them, for two members of 280M cells.

| A pass, at b3043d74 | ns a cell, at 74M cells | At 560M, with 13M destinations |
|---|---|---|
| Time and ports together, on strong rows | 10 | 8 |
| All sources | 13 | 9 |
| The strong destinations | 10 | 9 |
| Drawing the core | 9 | 3, and 16 more where files are new |
| K8: the sources again, and then all destinations | 55 | 84 |
| A `Layout`, of which there were three | 3 | 6 |
| The open bin's sums, if it is a whole hour | 20 | 32 |

So the passes are not alike. One over all destinations costs as much as five others, since nearly half of the cells then miss the cache, and every slab decodes them all.

## The cause of the lag

A sweep left out a member's part of a destination's sums if that part had under 0.0001 of a cell's energy. But the parts of a weak destination add up in amplitude, so with 16 members a row of 0.03 is lost, and with 48 one of 0.2. Rows are read from 0.01 on.
Three members never showed it. With 16, on 44M cells, 5,069 of 7,101 destinations lagged after a load.

## What changed

| Change | What it gained by itself |
|---|---|
| The last sweep solves the destinations with no floor, and against the faint sources too. So K8's two passes go, and a sample of the sources takes their place | Most of the next table |
| That pass solves all destinations only after a load or a lift. Otherwise it takes those whose rows might be read | 13 ns a cell for 48, on full-size members |
| A pass that only looks for strong rows has a floor 100 times as high | Not measured apart |
| Members send no entry of a sum that is a tenth of what the solver would drop | A load on 16 members sent 360 MB for 501, with the same rows |
| A destination is a peer of the sources only with 1e-11 of the tensor's energy | Nothing under 100M cells. On the 12 machines 1.6M destinations moved and no source did, yet the sources' sums, which fetch those rows, were a fifth of the processor. Not measured there since |
| The sweep's `Layout` also judges the rows | A `Layout` |
| A solve of the hosts looks each row up once | Flushes of `many-campaigns` took 2.8 us an entry for 3.6, at 20M cells |

| Three members, 74M to 85M cells | Passes before | Now | ns a cell before | Now | MB sent before | Now |
|---|---|---|---|---|---|---|
| The first refresh, of 42M | 12.9 | 9.9 | 296, 324 | 259, 262 | 235 | 122 |
| The end of a load, with a lift | 16.2 | 13.3 | 248, 259 | 194, 218 | 332 | 168 |
| A calm one | 7.7 | 4.7 | 160 | 71, 81 | 253 | 82 |
| After an expiry | 7.8 | 4.7 | 144 | 82, 94 | 245 | 80 |

The builds ran in turn, on two seeds. On the second the old one lifted in its last two refreshes, so those are left out. Passes count the files' bytes, and ns all work, the search too. The fits were as good or better, and the heap rose by 520 to 600 MB for 660 to 870.
The newer build also has that day's changes to the search. The first three changes above, alone, gave 249, 159, 73 and 81 ns.

| Other tensors, in seconds | Load before | Now | Calm before | Now |
|---|---|---|---|---|
| 2.7M cells on three members | 3.7 | 2.3 | 1.7 | 0.8 |
| 44M on 16 members | 21.3 | 14.6 | 11.4 | 6.1 |
| 36M in 360 bins, on one member. Most of this gain is the search's | 82 | 61 | 40 | 7.9 |
| 560M on two full-size members, from no model. Most of the load's gain is the search's | 1,300 | 173 | 104 | 84, with a lift that lost |

In `bench --nodes 3 --window 80M --timed-hours 3 --rate 500k`, refreshes were then 391 of 3,300 ns an entry, checks of the hosts 123 and catch-ups 58.

## What failed

- **Leaving out K8's passes, with only a sample of the sources after the sweep.** `many-campaigns` fell to 97.7% of its destinations, from 99.1%. The old solve had found servers lagging after each sweep, merely because the sweep lacked the faint sources. That accident was what made such a stream suspect in time.
  The sample now asks the same on purpose: would a destination lag without the sources that nobody reads? It says so of up to 8% of that stream's, and of none on the standard stream at 5M or 85M cells, or on `classic`. A bound of 0.001 for such sources missed it in 4 samples of 13.
- **Reading only the cells of the sources that had moved by 3%, to see whether the destinations must follow** (d41c32aa). It saved the last two passes of five in a first refresh of 281M cells, but gave 98.5% on one seed, and we patched that with a lower bar.
  The reasoning was wrong. A server may see only one small entry of its clients' rows, and that entry can double while the row hardly moves. It was taken out.
- **Dropping slight entries in flushes too.** On six members it saved no byte that showed, so it was taken out.

**Weighed and not built:** Skipping a light destination's cells where the source and the port share no large entry. By the profile that saves at most a third of one pass.

## On 48 machines

This is one run of bdda2ca3, during a load of the full-size stream. It still had the shortcut above.

| Refresh | It took, s | The wide lift and its sweep | After the sweep |
|---|---|---|---|
| The first large one | 42 | 21 | 6. The sample found no lag, and no host was solved again |
| The next | 119 | 72, for a gain of 0.23 allowances | 30. Of 2.1M sources 1.4% lagged, then 20% of 406,000 destinations, and then 1.3% of the sources again |

The load's last refresh, at 31.9G cells, took 130 s. So the target of 30 s is not met where a lift wins. We did not trace those destinations. They are about as many as the stream's servers, most of whose services have no component.

## What stands in the way

1. **A lift at full size.** It solves the hosts at up to 64 columns, and then all destinations: about 45 and 50 ns a cell. Under a third of the latter is arithmetic. The rest is decoding and sifting for each of three slabs, posting between threads, and fresh pages.
2. **A lifted model's weak rows have not come to rest.** After a lift at that size 1.2 to 1.9% of the sources lag, so a solve of the hosts follows, with a `Layout` of its own. After a first refresh it takes five passes.
3. **A month's files are small.** With 360 files of 100,000 cells a pass takes 17 to 30 ns a cell, since each file's labels are sifted and its rows copied anew. There the search is most of a refresh.
4. **K8 is still open, and wider than we had said.** In the third hour of the standard stream, at 16M cells on one member, 3.7% of the destinations were off at one check, before these changes and after. No sample of sources sees that. Six members had none, but only because the floor had made them suspect, and their flushes cost six times as much.
   The table has the worst checks of `test_hosts_rows_keep_up_with_a_stream`'s streams, for sources and destinations. Each miss is a swing between two flushes, which a check happens to meet. Seed 6101 gave 98.1% and 96.8% on two threads and an earlier commit, where no look happened to call for a refresh during its last swing. Solving all destinations in every flush changed no digit there.

| Stream | Before | Now | Flushes, us an entry, before | Now |
|---|---|---|---|---|
| `many-campaigns` 7131 | 99.6%, 100% | 99.6%, 100% | 4.9 | 3.4 |
| 40171 | 99.6%, 99.1% | 99.6%, 99.1% | 5.0 | 3.5 |
| 6101, at six times the size | 99.4%, **98.7%** | 99.4%, **98.7%** | 3.1 | 2.1 |
| 6102, a new seed of that size | 99.9%, **97.9%** | 99.9%, **97.9%** | 2.9 | 2.1 |
| `classic` 78 | **98.98%**, 99.95% | **98.6%**, 99.95% | 0.6 | 1.2 |
| `classic` 79 | **98.3%, 98.9%** | **95.5%, 98.9%** | 1.9 | 1.6 |

The first two rows' old figures are from [K8's page](bugs/K8.md#at-any-size).
