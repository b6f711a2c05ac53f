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
- **A generic tensor has no unsure cells.** A piece's rows above its first landmark are left out and named, as before. Where it parts, the rest is refused, so the cursor does not pass it.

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

**Tests:** `src/tools/ingest/pieces_test.cc`, above all `NoRowOfAnEditedPieceIsLostOrCountsTwice` and `LongPiecesOfOneLogMayComeInAnyOrder`. `tests/test_piece_upgrade.py` goes on from the last release.
