# Late records, and the gaps that they hide

## The problem

[The untidy feeds](a-clock-for-each-device.md) broke the bounds in 9 of 1,800 runs, and a missing log as long as an idle timeout made a tunnel count again. Once the feeds also copied long flows, 37 of 3,200 runs failed. Each was traced by printing what the reader knew at each record of one connection.

Nearly all had one cause. A record that has waited 300 s in its router says nothing of when it was written, and the reader took it for the present.

## What was changed

| How it showed | Change |
|---|---|
| A late record just above the first prompt one after a gap was trusted | A first record that rests on the coverage waits for 32 rows, and is unsure if a gap shows among them |
| A log began with late records and then leapt, which passed for a quiet start | A leap of up to 330 s in a busy log's first rows shows late records too |
| A late record in the middle of a gap parted it into leaps of 70 and 45 s | Leaps within 32 rows add up |
| A gap that was too short to show became the log's longest step, which hid the next | It takes two leaps to make a habit, and an idle router's leap beside a busy one makes none |
| Idle routers took a log across a gap in small steps, so the busy one seemed to have paused alone | A pause is a router's own only if the log had 32 rows meanwhile |
| A router whose records nearly all wait was never busy, fell silent while it was heard, or went back to the stretch before a gap | Its late records count for its pace, and keep their stretch in use |
| A copy came from a router that was new, or all late, and so lay behind its own record of what was forgotten | It is checked against the losses of every router whose clock may agree |
| A copy's original was open, and was dropped for room. Or it was taken over and dropped before the log's first milestone | Both are losses now |
| Short files with long lags were put in the wrong order | They are ordered by the mean of their first ends, and not by the latest |
| A run followed the last log but one, and overwrote the last one's roster | It follows the roster that is newer for most devices |
| Last ACKs counted in a log of a few rows | They are unsure at any log's start, unless they make a volley |

These were measured in groups, and not one by one. With the first group 28 of 3,200 runs failed, most now for too much doubt, and with the second 12.

## What failed

- **To take a gap back, also from the routers that had crossed it, once a busy one goes straight on.** Of 6,400 runs, 12 broke the bounds in place of 7.
- **To let any idle router's leap pass beside a busy one.** Two feeds lost their surplus of doubt, and 10 runs broke the bounds.
- **To refuse a roster that ended later than its own length allows.** It kept a later log from passing for the one before, but also refused real ones: 44 flows of one complete feed became unsure.

## Where it stands

Of 120 feeds by 16 routes, one run breaks the bounds, on a new route with logs in any order and some rosters lost. Eight runs of two feeds of 80 routers hide 8 or 9 flows of about 1,200, where the test allows 6. Among 400 feeds, 9 runs broke the bounds before the last changes, all with logs missing, out of order or without rosters.

What is left is a gap that only young or idle routers could show, whose leap equals that of a first prompt record. The input is the same in both cases. Doubt there would cost every complete feed of such routers its long flows at each seam. `AGapShowsAmongUnlikeRouters` is expected to fail.

Parallel runs on one of CI's feeds met that in 12 of 2,800 orders of the threads, and in 2 of 1,600 after the changes. So that route is still skipped for untidy feeds, and `RunsThatFindSomeRostersKeepTheBounds` draws such orders from the seed.
