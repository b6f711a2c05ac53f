# Retention takes everybody's word

Expiry cannot be undone, and keeping too much can. So every doubt is settled on the side of keeping.

## Who decides

The leader goes by the last report of each member's present boot. If all are there and equal, that is the retention. Otherwise it is the longest of
those values and the present one, and no flag is the longest of all. So a cluster that 0.4.0 had set expiring by one node's flag stops when it is upgraded.

Recording each member's value in the ledger would let a new leader start retention while a member is down. But that needs a new record, which nodes of
0.4.0 cannot read, and the member may be down because its flag is being changed.

The leader records a change of retention before an attempt. Otherwise workers that were restarted without the flag could expire one more bin.

## Opening a window

A recovery filters the log and the checkpoints by the version's `window_start`, since both still hold expired rows. So that start could only rise.
To lower it, the workers stop at a published version and save it. That drops the log, and the expired times of every checkpoint. Then they record an
empty checkpoint with no window, and publish a version with none. A crash between any two steps recovers the old window, and they begin again.

The other way was to remember each earlier window with the stripes that it applies to. That needs no pause, but every replay and every save would have
had to know of it, for something that an operator does a few times a year.

## Clocks

A slow clock stops expiry and drops present rows. A fast one lets rows of the future end the window, which expires everything. So the window goes by
the median. A pair has no median, and takes the earlier clock unless every cell lies ahead of it. A row is left out as too far ahead only if the
receiver and most of up to four other workers say so, since storing one by mistake costs little.

## The rules in 0.6.0

### When hours expire

- **Both spans end at the newest bin with real traffic**: at least 10 cells and 1% of the mean bin's, counting the bins that follow it with no gap.
  Bins more than one ahead of the median of the workers' clocks play no part. So no stray row and no pause in the feed expires anything. Until there is such a bin, both starts are null.
- **Rows of the far future are not stored**, and count as outside both spans. They are those more than a day after the window's end and after the nodes' clocks.
  Such rows from before retention was set are dropped if they are 30 days ahead of every clock.
- **Leave room for one more bin.** A bin is first written to the history, and leaves the window when a [refresh](../docs/model.md#refreshes) without it ends.
- **The history frees disk in blocks** of a sixteenth of its length, and at most 24 bins.
- **A full disk refuses batches, and never shortens the history.** Batches are taken again as soon as there is room.
- **A full cluster keeps its window moving.** It takes a little of each new bin: 5% of its cells in all, as far as 3% of its room in memory, or on a full disk 8 MiB and 1% of its checkpoints, allow.
  A bin then needs only 0.01% of the mean bin's cells. The window alone also moves a bin for each bin's time that the cluster stays full, but never past the clock's.
- **Old logs may be loaded in any order.** If their rows come faster than the history takes them in, those batches get 429.

### Changing the flags

Expiry cannot be undone. So a span starts, or is shortened, only when every member has the same value. A member that is down holds that up, unless the leader has heard it agree.
One node with a longer value lengthens the span for all, so give a node that joins the same flags.

| Change | Effect |
|---|---|
| A longer history | Older rows are stored from the next version on. What has expired stays away, unless it is sent under new batch ids. |
| A longer window, with a history | Its hours come back into the model, newest first, while they leave half of the smallest node's memory free. The window grows to its full length as time passes. Versions wait for one save and one full refresh. |
| A longer window, with none | Versions wait for one save. `window_start` is then null until a new window is chosen. |
| A node with neither flag | Nothing expires. With a history the window's start stays where it is, and otherwise it becomes null. |

A batch with rows that such a change is about to keep waits for it, or gets 503. During a rolling upgrade from 0.5.0, the history begins once every node runs the new release. Versions from before then have no `history_start` or `complete_from`.
