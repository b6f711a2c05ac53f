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

This section and the next are about releases up to 0.3.0. [A sealed bin is now written once](write-once.md).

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

## Bounding the peak

The target is 30 bytes a nonzero, and fast loads still reached 34.5. So the root logged the catalog at every step. At its worst,
with 30 to 40 million nonzeros on nine nodes:

| Part | Bytes a nonzero |
|---|---|
| Checkpoints, against 12 at 100 million | 15 |
| Log that the running checkpoint will replace | 3 to 6, and up to 9 later, when a checkpoint outlasts several versions |
| Log that is not yet published | 3 to 6 |
| Stripes not yet admitted, the part being written, and replaced parts not yet deleted | 3 to 8 |

A new nonzero takes about 54 coded bytes of log, so every 2% of growth that no checkpoint covers costs a byte. Nothing tied
the two together. Now, when the catalog and three more admissions would pass 26 bytes a nonzero, a backlog stops running ahead
and waits for the running checkpoint. A stream, a cluster of under nine nodes and a damaged or degraded log never wait.
Replaced fragments are also deleted when the record is applied, not at the next report.

| `bench/membership.py`, peak from 30 million on | Bytes a nonzero | M entries/s |
|---|---|---|
| Before (34f153f), on 16 quiet cores | 28.7, 30.0 | 2.49, 2.53 |
| With the bound (8f0e0d6), in turn with those | 26.8, 27.8, 27.5 | 1.89, 1.82, 1.97 |
| Before, on 8 busy cores | 34.5 | 1.69 |
| A flat 20 for the catalog, with the late deletion | 27.8, 29.1 | 1.65, 1.83 |
| With the bound | 26.3, 26.5, 25.8 | 1.77, 1.25, 1.37 |
| Not applied below ten full admissions, 22 million nonzeros | 32.9 | 1.34 |
| Not applied below five, as it is now | 26.5, 25.9, 25.9 | 1.23, 1.25, 1.36 |

The busy machine's speeds cannot be compared. On the quiet one the load of 140 million entries lost a quarter of its speed, or 18 s,
though the two commits differ in more than this. Three admissions are 8 bytes a nonzero at 30 million and 2 at 120, so we
expect the cost to fade as a tensor grows, but did not measure that.

### With `--bulk-load`

Its log may be three times the tensor, and only a version lets a checkpoint replace it. Two runs each, on 8 busy cores:

| Entries between versions, for each nonzero | M entries/s | Peak bytes for each nonzero in the tiles |
|---|---|---|
| 3 | 3.00, 3.48 | 56, 54 |
| 1 | 3.00, 2.76 | 45, 49 |
| 0.4 | 2.20, 2.45 | 39, 38 |
| Under the same bound (001052c, undone in 77fcac4), on a busier machine | 1.27, 1.12 | 25, 26 |
| No flag, in turn with those | 1.25, 1.37 | 26, 26 |

Under the bound the flag gains nothing, and no setting between gets near 30. So it keeps its speed and is exempt, and the default
meets the target. To have both, a checkpoint would have to hold cells that no version covers, and a recovery could no
longer check its cells against the latest version. We did not build that.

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
