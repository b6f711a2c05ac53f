# copies_in_separate_runs_count_twice

**How it showed:** one run that is given two routers' logs counts a flow that both saw once. Two runs counted it twice, which breaks `count <= connections`. The roster handed on only the open connections and the last 256 that ended.

**Fix:** the roster also lists the first 4,096 starts of its run, and the times of those that it had no room for. The next run leaves out the copies that the list names. An observer, which is a router with a pair of interfaces, that has had such a copy shares a path with the other log. So its rows of the unlisted time are unsure. Every other observer stays exact.

| Option | Why not |
|---|---|
| Any row is unsure if another router's log covered its time | Routers of different networks cover the same time too, and all but the first would vanish from the findings |
| Keep each start in the cluster | At 8 bytes each, a log of a million flows needs 10,000 cursors |
| A sample by hash, over the whole run | At one in 250, so many copies count before the first shows |
| Ask whether the cell is stored | It needs a token that may read, and a version that has the other run's batches |

**The price:** a flow that only the second router saw is unsure too, if it took the same interfaces as a copy, or if the rows name none. Findings skip it. One run for both logs is exact.

## Runs at the same time

This page once argued that such runs cannot be told from those of two networks, since the cluster may hold nothing of either when the other begins. But they can tell each other first. Before it judges a row, a run takes the next of a ring of 128 cursors, which orders the runs, and writes its first 56 flows there. If an earlier turn that has not ended lists one of its own flows, it waits, and then finds that run's roster as above.

| Option | Why not |
|---|---|
| Each run writes its flows, and then reads the others' | Both may see each other. Then both doubt, and nothing counts |
| The later run goes on at once, and doubts the shared interfaces | It has no list to match exactly, so small logs would lose their exact counts |
| The same for followers | They never end. Doubt for ever would hide attacks that only the second router sees |

It costs a run on rows that name their router one listing and two batches with no rows. That is dearer than was guessed, since each waits for its admission. Small logs that were piped one after the other into one busy node took 1.9 to 3.5 s each, against 0.3 s with 0.8.0, in seven runs of each. That turned out to be [a bug of the node](empty_batches_wait_for_a_round.md). A run that is killed holds up those with its flows for five minutes.

**Limits:** both count where the second run cannot see the first.

- [Separate followers](../separate-followers.md) at first, a run of over five minutes, and logs whose first rows share no flow. This also holds for the seams of one feed of two routers whose logs are sent side by side.
- A log that shares none of the other run's first 4,096 flows, or whose header differs, or that comes once the other's roster is overwritten. Its input equals that of a router in another network.

**Test:** `tests/ingest/test_separate_runs.py`, and `RoutersCopiesCountOnceIfTheirRunsGoSideBySide`.
