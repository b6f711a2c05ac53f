# Repair is a checkpoint

## The problem

The coded log needs four kinds of upkeep: truncation, repair of a lost node's fragments, re-coding
of what was written at a bare majority, and re-coding before the membership changes. Done apart,
these are four protocols that each rewrite stripes under a live catalog.

## What we noticed

Rebuilding one fragment of a Reed-Solomon stripe reads k others. So repairing one node reads as many
bytes as the data has. Writing a fresh checkpoint from the tiles in memory sends about 2.2 times
that, reads nothing, and also truncates the log, picks a new k, and covers the new membership. For
a factor of about two, one mechanism does all four jobs, and it is one that runs all the time, so it
is well exercised.

So there is no repair code. An audit at each boot, or the scrub, marks objects as damaged. A pending
membership change makes them unsafe. Either makes a checkpoint due, and a node is `up`, or a vote
changes, once nothing damaged or unsafe is left in the catalog.

## Whole, or in parts

An incremental checkpoint would keep the replay short at any size. But it leaves layers of objects
under old placements and old memberships, each of which must be repaired, and at 1,000 nodes each
layer is a million fragments. So we save the whole tensor, when the log reaches a quarter of it in
bytes, or [sooner](lost-tiles.md). A cell takes a third of the bytes of the entries that made it, so
that is every 7% of growth.

At first that was one checkpoint, and the disks held two until it was complete. Now it is up to 16,
each with the tiles that have waited longest, and each frees an older one. The catalog notes where
each is still current, and a replay starts for each range at its own checkpoint. The model must be of
one version, so one of them has all of it.

Peak bytes of disk a nonzero, in a bulk load of 9 nodes on four cores, sampled five times a second:

| | From 30M nonzeros | From 50M |
|---|---|---|
| One checkpoint | 42.3 | 35.7 |
| A part at a time, each from a fresh snapshot, paced by the log | 36.4 | 28.7 |
| All parts in a row, from one snapshot | 26.4 | 24.3 |
| The same, once a backlog could join one version and loads ran twice as fast; two runs | 31.6, 30.3 | 31.6, 26.4 |

The paced form looked better, with an even load and short-lived snapshots. But a snapshot can only be
taken after a publication, so a turn took many rounds, and the log grew by more than the parts saved.
What is left is the log that waits for a version, which no checkpoint can replace. Halving the most that
may wait gave 28.2 and 25.8 in one run, too near the others to tell.

## Costs that we accept

- A node that returns empty makes every node rewrite its tiles. It runs in the background.
- The first save of a folder that has one whole checkpoint still holds two copies.
- Near a bare majority a checkpoint would put the whole tensor on every node. It is put off if that
  is over 1 GiB a node, and ingest is refused after 2 GiB a node of such stripes.

## Garbage

A holder cannot tell a stripe that was never admitted from one that is about to be. Each receipt
carries the control log's index when its write began, its *era*. A new attempt raises the oldest
era that the ledger accepts, and a checkpoint raises it to that of the oldest one that is kept, and from then on an unknown object of an older era
is garbage for certain. The same number voids receipts from a holder's earlier boot. A writer whose
receipt was voided just writes again.

A file held one era, so that it could be freed at once. But an era is a control record, and files stay
open: 3,000 small stripes made 3,000 files. Past 256 files, one must now also hold 1/256 of the bytes.
