# A search for patterns reads a cell once

## The problem

In `bench --nodes 3 --window 80M --rate 700k` on four cores, patterns took 346 of an entry's 4,375 ns. One pass over each closed hour would be about 125.

We had blamed the recount, which was said to decode a window in each search. It was 12 ns. The rest was reading cells twice:

- A search read every hour that had a late row, which with 1% of late rows is every hour. The one such search of that run took 11.5 s, and the six others 3 to 7 s each.
- A fast feed's search read the open hour, and the next search read it again to close it.

## Late rows in a short window

| Option | Outcome |
|---|---|
| Read only the sources that late rows name | Not built. Rows come from busy sources: see below |
| Judge the late rows alone | A heavy late fibre would stand out at a service whose callers are all heavy |
| Also read the hour's cells to the hosts of heavy late fibres | Not built. Those are the popular hosts |
| **Judge the late rows alone, and remember how heavy each service's fibres are** | Built. Only hosts and ports with a heavy fibre are remembered, within the memory for rates |

A worker keeps the runs of its rounds that touch a closed hour, and the search puts them in a small store with the same tiles. With over two million pieces it drops them, and reads those hours whole as before.

The rows themselves say what is late, so a forgotten fibre can no longer pass for a late one. That removed the check for it, and the limit of 26 hours, which was [a wrong answer](bugs/late_rows_of_a_short_window.md).

## The open hour

A search that a fast feed has started, and that closes an hour, leaves the open hour to the next. That one comes within a minute. It still reads the open hour if a listed pattern reaches into it.

## Measurements

`pattern_study 20000000 48 1 SEED`, old and new side by side. It searches after every hour. The old build judged late rows only in its last search.

| Seeds 1 and 2 | Before | After |
|---|---|---|
| ns an entry on the first day | 304, 288 | 244, 243 |
| On the second, with a full window | 458, 443 | 263, 274 |
| Attacks in the first 20 and 1,000, of 84 | 14 and 82, 17 and 83 | The same |
| Bytes kept for each cell | 1.77, 1.74 | 1.80, 1.77 |

On three nodes, `patterns_accuracy --seeds 8811 --rate 150k` gave the same before and after: 82 of 84 attacks, 19 of the 20 with no rule, and 17 distinct ones among the first 20. `AnyFeed` held on 200 seeds.

The benchmark at the top then gave 178 ns for patterns, against 346, and 247 for surveys, against 292. That is one run of each on a busy machine, and the later one has other changes too, by which all stages together fell by 15%.

## What stays: a small batch in a tensor that has lost no hour

There a late row has all hours read again, so that the list is exactly that of one load, and any row has the open hour read. After 100 rows that is 14.7 MB among eight nodes with 1.7M cells.

| Option | Why it was not built |
|---|---|
| Judge only the sources and networks that the rows name | Two batches of 100 rows of that stream name 9 and 10% of the cells by their sources, and 30 and 32% with their /16s. That is still over 4 MB. And the root would need every hour's sightings, to join them again |
| Send differences from the last search's messages | Both ends would keep about 8 bytes a cell, and would read as much as now |
| Judge the rows alone, and read all only if they stand out | A row that tips a burst over its bar would be missed |

So `test_a_small_batch_costs_few_bytes_with_all_that_follows_it` still has its expected failure. In a large tensor those readings take at most a twentieth of the time.

## In a load

The rests of full surveys went by the latest version's size, which during a first load is that of its first batch. They now go by the stored cells, and so do searches. At 625M cells a worker that is 21 minutes and not 15.
On 12 machines with 660M cells each, a survey of beacons (111 s), two searches (187 and 56 s) and a full survey (306 s) ran beside a load's last refresh, and took a third of the processors. A low priority was not enough. So above 5M cells a worker none of them now begins while a version waits for a refresh, until it is twice overdue.
One full survey then follows the load. It does not give up when a feed begins, as that of a pause does, and it makes the survey of beacons needless.

A survey that has run for a minute used to be hurried, even beside the refresh that a version waits for. Then it now keeps to spare time for 15 minutes. Nor does a full survey begin during an expiry, which would outdate it: that run made two in a row at its end.
