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
