# Rows that no hash proves are unsure

## The problem

A log that met [a landmark](landmarks.md) of another had rows that could not be checked: those above the landmark, and those between the last proof and the place where the two part. They could only be counted or dropped. 0.7.0 dropped them if the log looked like a piece, put them aside in case it was none, and sent them after all once it had missed two landmarks. That still [lost a short log's own rows](bugs/shared_burst_near_top_loses_own_rows.md), and counted the edges of every shared burst twice. `--skip-gaps` [dropped messages by their timestamps](bugs/skip_gaps_passes_over_new_messages.md).

## The design

| A row is | If |
|---|---|
| Left out | The chain of hashes from one landmark reaches the next, or the other log's end |
| Counted | Its time is outside the other log's, or it lies below that log's proven end |
| Unsure | Otherwise, in a piece. In a log with many rows of its own above, only within one landmark's distance of the shared rows |

The run still fails and names the lines. A second run passes, since the piece now has a cursor of its own.

- **The cursor keeps the doubt.** A piece that ends inside its log used to store nothing. Now it stores its unsure rows, so it is a known log when it grows, and its next rows would count again. So its cursor has the other log's times, and a third log that follows it to its end inherits them. The field is at the end, where 0.7.0 does not look.
- **A generic tensor has no unsure cells.** A piece's rows above its first landmark are left out and named. Its cursor keeps their place, so each later run names them again. Where it parts, the rest is refused, so the cursor does not pass it.

## The options

These were weighed by reasoning, and only the chosen ones were built.

| Option | Why not |
|---|---|
| Doubt the rest of every log that shares rows | Findings skip unsure rows, so one scan that two gateways saw would blind a day of the second |
| Doubt only the neighbours of shared rows, in a piece too | An edit inside a landmark hides it, and the rows around it would count twice |
| Exit with 0, since nothing is lost | A job that sends a moving window of a log adds unsure rows at each run, and its owner should hear of that |
| Prove a piece's last rows by the whole log, if that is given too | Such a piece is refused before it gets there |

## Costs

The last 200 rows of a log of 600 had 42 unsure. The number is at most the distance between two landmarks at each edge, which is up to an eighth of the log. A log that only shares a burst near its top has all its own rows of the other's time unsure, where 0.7.0 counted them if they were many and lost them if they were few.

## What went wrong

- When one echo parted and a second was waiting, the first version doubted only the first log's times. One row of 1,950 counted twice in `FeedsThatLieOneBelowTheOtherEachLoseTheirTops`.
- Once pieces had cursors, a later piece that held an earlier one's first rows was cut there as a join, and its short top counted again. Six long pieces of one log in random order counted rows twice in 36 of 200 histories. Not to cut there left 33, since the earlier piece's first landmark then made the top look like a log's own rows. So a cursor also keeps the times of the logs amid which it begins, and a top is judged against those. That left none in 1,500.
- A log that is being checked also hears its own pieces. It must not inherit their doubt, which is about itself.

## What a second model then found

It drew histories, and ran real logrotate and nfdump, against a list of the rows that were written.

| Case | Before | Cause, and fix | After |
|---|---|---|---|
| Three long pieces in one folder | Rows counted twice in 163 of 600 | A piece was cut where a neighbour begins, as if it were a join, and the short part had no landmark. Its top is no longer cut if a landmark follows | 15 |
| | | Nor is a piece cut within its log's times | 6, and none with one job |
| | | Two pieces went on from one log's end at once. A run's pieces now take turns | 1 |
| | | A listing replaced the trail of a piece whose batch was in flight. The end of a turn notes it again | For that seed, 0 of 450 rounds, from 54 |
| Two runs send two tails at once | Rows counted twice in 6 of 24 orders | Each fenced off the log, and neither the other. A piece that is stored up to its fork now checks its batch against the others that fork there | 0 |
| Windows of up to three busy routers, as from `nfdump -R` | Rows counted twice in 53 of 200, even with exit 0 | With over eight flows a second, most landmarks are of one second, and were taken for chance. One is no chance if the proven rows below it reach another second, and a feed's top is near the last setback | No row twice |
| Real nfdump, one router, ten windows | All ten runs failed | The same | One failed |
| A run dies just after its fence | A top of under eight rows was lost | The cursor at the fork was stored before the batch that held those rows. Up to the fork there is now no fence | None lost |
| A generic piece | The second run passed without the rows that were left out. A top of over one batch counted twice | Nothing remembered them, and rows with no time were not held | Each run fails |

Real logrotate under a busy writer showed no fault, in nine runs of 12 rotations. `create` and `copy` passed with every row. `copytruncate` failed in just the five runs in which rows were in no file, and passed in the sixth. A consumer that was killed among the doubted offsets went on rightly.

**Costs:** a run's files that have another log's landmark are sent one at a time. A new generic log holds its first rows back, as one of flows does. Neither was timed.

**Tests:** `src/tools/ingest/pieces_test.cc`, above all `NoRowOfAnEditedPieceIsLostOrCountsTwice` and `LongPiecesOfOneLogMayComeInAnyOrder`. `tests/upgrade/test_piece_upgrade.py` goes on from the last release.
