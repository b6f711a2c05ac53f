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

## Full or incremental

An incremental checkpoint would keep the replay short at any size. But it leaves layers of objects
under old placements and old memberships, each of which must be repaired, and at 1,000 nodes each
layer is a million fragments. We write full ones, when the log reaches a quarter of the last. Then
each entry is rewritten about five times over its life, and a recovery replays at most a fifth of
the tensor, decoded by all workers at once.

## Costs that we accept

- A node that returns empty makes every node rewrite its tiles. It runs in the background.
- While a checkpoint is written the disks hold two.
- Near a bare majority a checkpoint would put the whole tensor on every node. It is put off if that
  is over 1 GiB a node, and ingest is refused after 2 GiB a node of such stripes.

## Garbage

A holder cannot tell a stripe that was never admitted from one that is about to be. Each receipt
carries the control log's index when its write began, its *era*. A checkpoint or a new attempt
raises the oldest era that the ledger accepts, and from then on an unknown object of an older era
is garbage for certain. The same number voids receipts from a holder's earlier boot. A writer whose
receipt was voided just writes again.
