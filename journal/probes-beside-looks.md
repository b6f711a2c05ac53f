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

A check that has taken twice as long as a probe is taken to be looking. If the room then runs short, probes run beside it on the old watch, until one fails.
When the look ends, its watch takes their watch's place, with all changes since it began. The books keep the later verdict and the higher debt. A look that could not clear the books sets them back to its own start, since no probe may overrule its evidence.

| Option | Outcome |
|---|---|
| Make no look due after a recovery | Rejected on paper. The feed's own looks would stall it just the same |
| One job that only probes, and one that only looks | Not built. A probe decides in its middle whether it may stand in for a look, so a look would wait for a second step and a second census |
| Messages of checks on the rounds' connection | Not built. In the timelines a check beside a save waited 0.3 s longer, and its core would delay the rounds |

## Helpers

Loops took their helpers from one pool for the foreground and one for the background, first come, first served. So a round's loop queued behind a look's, and a refresh that a version waited for queued behind a survey's.
Checks, and a refresh behind a closed gate, now have a pool of their own at the usual priority (`base/urgent_work.h`). Meanwhile other background loops get only the time that is left over, unless a survey is late.
