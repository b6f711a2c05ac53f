# Surveys on large teams

## The problem

A full survey took 172 s with 14 billion nonzeros on 48 machines, where a worker's own pass needs under 30 s. It had never run on 1,000 nodes with a large tensor. So I worked out each collective step from the generator's cast at 30 billion nonzeros, and tried the doubtful ones on teams of threads. Five steps grew with the product of two sizes.

| Step | At 30 billion on 1,000 small nodes, as estimated | Now |
|---|---|---|
| A source with too many nominees was dealt out by itself, in turns that assumed eight workers | About 3,000 exchanges, each with a reading of the source | All such sources share the turns, which follow the fullest member. About 30 |
| A source that a tile's end cuts sent all of its ports to the root | A thousand sources with 26,000 ports each: 7 GB there | Too many ports are dealt out by their hashes, and the root gets the 65 widest and those with leads. A whole source sends only those |
| Each part's candidates for moving beacons went to the root, which judged them on one thread | Two million tracks for each proxy | They go with their ports, and each member judges its own |
| Each member named 16 suspects of beacons in a turn, and all began with the same ones. Each turn read the files | Thousands of turns | Members begin at different places, and fill a turn of 65,536 by their need. Only what the estimates leave open is read, after the last turn. Only tracks to lonely destinations travel |
| Every message was remembered for the next survey's differences, with those of ten other members | Hundreds of MB on a tenth of the nodes | A share of the survey's memory. The rest travels whole |

## Results

`survey_bench`, with 32 MB for each worker's surveys. Each is one run on a busy machine, and no run had the full size.

| | Before | After |
|---|---|---|
| One proxy of 41M cells on 100 workers (`3000000000 8 100 1`): exchanges | 39 | 4 |
| Its other steps | 71 | 13 |
| Its processor time, side by side | 116 s | 32 s |
| 138M cells on 64 workers (`200000000 8 64`): exchanges | 15 | 4 |
| Its other steps | 143 | 20 |
| MB that its root merged | 14.8 | 6.2 |

The exchanges are the gain of the deals alone. The other changes were not measured apart. With 42M cells on 500 workers a survey took 22 steps and 2 exchanges.

**A wrong guess.** I took the long tail of turns for a worker with many private suspects. It was the root, with the tracks of all shared sources.

## The pass

The profile is still flat: no line has 4% of a pass. Two things that were done twice or for nothing were removed.

- A small source's leads are followed while its fibres are at hand. Reading them again fell from 3.9% of a pass to 1.6%.
- A source in which nothing stands out gets no outline. The screen fell from 12.7% to 11.4%.

These were weighed and not built:

| Option | Why not |
|---|---|
| Recount no listed scan whose cells are unchanged | About 1% of a node's time, and only at small sizes |
| Judge only a third of a crowded service's callers | The others may be sure callers, and no cheap bound says that they are not |
| Read only the sources that have changed, at a real pace too | Six tenths of the cells are theirs, and each recount wears down the counts of strangers |

At a real pace (`--window 40M --real-pace --seconds 270`), full surveys were 18 of a node's 98 µs an entry, and the other surveys 2.5. So [a quarter of 0.7.0's cost](surveys-and-the-window.md) cannot come from surveys.

In a whole node the two removals do not show. Surveys took 372 ns an entry before and 383 after, side by side with `--window 30M --threads 4 --rate 600k --seed 8841`.

## Release 0.8.0 at a real pace

29e4a275 and 737b44ec, with `--window 40M --real-pace --seconds 240 --nodes 1 --threads 2 --readers 10` and seeds 8831 to 8833. The runs began in turn and overlapped, on four cores of a busy machine, under the profiler. Each passed its audit.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| Busy cores | 0.32, 0.32, 0.27 | 0.20, 0.20, 0.22 |
| Surveys, µs an entry | 90, 74, 62 | 26, 34, 29 |
| Patterns | | 8, 11, 12 |
| HTTP, readers and messages | 37, 35, 36 | 34, 32, 34 |
| Peak memory in the timed load, bytes a nonzero | 18, 21, 20 | **30, 25, 24** |

That is 63% of 0.7.0's time by the medians, against a target of a quarter, and a fifth more memory. A run this short may also pay for its preload's search for patterns.

## What is left

A source of half a million cells sets off the pre-filter about once in two hours by chance. If a tile's end cuts it, its recount takes up to nine exchanges, so on 1,000 nodes most quick surveys may have those. A worker keeps about 6 MB of ports for each of its large sources, outside the budget.
