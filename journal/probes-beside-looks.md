# Probes beside a long look

## The problem

[On 48 machines](where-the-time-goes.md#what-gave-way) a version waited 29 s after a kill, behind checks of 23 and 14 s. Checks had taken 1 s until then. We blamed the survey that ran beside them.

**That guess was wrong.** The nodes' timelines show that the second check ran alone. Each node's own thread computed for 4.2 s in the first and 2.4 s in the second, against 0.1 to 0.3 s in the checks before.
So they read all cells: they were *looks*, and the others had been *probes*. Every recovery makes a look due, and the feed had been too short to need one otherwise.

| Seconds after the attempt began | |
|---|---|
| 3.9 to 7.0 | Three probes of 0.3 to 1.0 s, while the old hours were restored |
| 8.0 | A look begins |
| 20.8 | The gate's room is used up, since only one check ran at a time |
| 31.2 | The look ends. Its verdict is 13 s of the feed old, so the gate stays closed, and another begins |
| 45.6 | That ends |

So any look that outlasts the gate's room stops versions, with or without a failure. The survey added about half to the first one's time.

## The design

A check that has taken twice as long as a probe is taken to be looking. If the room then runs short, or the gate is closed, probes run beside it on the old watch. They end with the first that cannot clear the books, since trying on until a sample passes would overrule it.
When the look ends, its watch takes their watch's place, with all changes since it began. The books keep the later verdict and the higher debt. A look that could not clear the books sets them back to its own start, since no probe may overrule its evidence.

| Option | Outcome |
|---|---|
| Make no look due after a recovery | Rejected on paper. The feed's own looks would stall it just the same |
| One job that only probes, and one that only looks | Not built. A probe decides in its middle whether it may stand in for a look, so a look would wait for a second step and a second census |
| Messages of checks on the rounds' connection | Not built. In the timelines a check beside a save waited 0.3 s longer, and its core would delay the rounds |

## Helpers

Loops took their helpers from one pool for the foreground and one for the background, first come, first served. So a round's loop queued behind a look's, and a refresh that a version waited for queued behind a survey's.
Checks, and a refresh behind a closed gate, now have a pool of their own at the usual priority (`base/urgent_work.h`). Meanwhile other background loops get only the time that is left over, unless a survey is late.

## Figures

At first a probe ran beside a check only if entries had come since that began. No random seed of sixty reached that case, and a lone node's version still waited 1.4 s for a look whose own probe had cleared the books. With probes behind a closed gate too, most seeds have some.

Each row is one run of each build, in turn, on four cores of a busy machine. The new build has the old search.

    tidecp bench --nodes 1 --threads 4 --preload 10M --rate 400k --seconds 25 --seed SEED

| Seed | p50 before, s | Now | p99 before | Now | Refusals before | Now |
|---|---|---|---|---|---|---|
| 570114 | 4.8 | 0.5 | 10.5 | 4.9 | 160 | 0 |
| 570115 | 0.8 | 2.1 | 4.8 | **9.6** | 0 | 0 |
| 570116 | 0.7 | 0.6 | 6.6 | 5.2 | 0 | 0 |

In the worse run a refresh had begun just before a pattern came, and three more followed. With the quicker search, two runs had a p99 of 1.4 s (seed 570114) and 15.2 s with 92 refusals (570113). **So the target of 2 s is missed,** and these few runs do not show a gain in the p99.

In [the scene of many small services](bugs/inventories_hold_up_a_steady_stream.md), 18 and 19 of 70 versions had taken over a second, and now 1, 3 and 4 do.

`bench/creeping_fit.py` judged 43 versions of eight new seeds, before the probes were made to end as early as they now do. The worst had 0.9917 of the best refit. That is a small sample, with few looks.

## What stands in the way

- **A look that takes longer than 4% of growth.** The gate closes at twice that, whatever probes find. Each version then waits for a look of its own, of 1.3 to 3.7 s on few threads, and freshness is two looks.
- **A pattern that comes during a refresh.** The version waits for the rest of that refresh, a look and another refresh. That was 3.0, 2.0 and 5.5 s in the run of 15 s. Restarting every such refresh would have saved about 5 s there, but in two other traces the look passed.
- **A model that leaves out a decisive pattern** may have no looks at all. One thread at 20,000 flows/s was 0 to 8 s behind, since nearly every version waited for a refresh of 1.1 to 2.8 s. Those gained under 0.3 of the allowance.
