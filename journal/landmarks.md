# Knowing a piece of a log: landmarks

## The problem

A [cursor](cursor.md) knew its log only by the first rows. So a `tail`, a folder of nfdump that had lost its oldest file, the second writer of a pipe and a join in another order all counted again, with exit 0.

## The design

A cursor keeps up to 16 landmarks. Each is a run of 8 different records: a hash of the run, and the number and the chained hash of the records above it. A reading that meets one takes up the chain there, so all below it is checked exactly. These choices were made by reasoning.

| Choice | The other side | Why |
|---|---|---|
| Landmarks in the cursor | A mark for each row, or a producer for each run's end | The first costs more than the cells. The second [was built, and failed](bugs/k9_piece_counts_twice.md) |
| The rows above a piece's first landmark are left out, and the run fails | Exit 0 | They cannot be checked |
| One at the end, and the others evenly by the root of their depth | Evenly | Logs lose their tops, and the rows above a landmark wait in one batch |
| New rows whose time lies inside a known log wait until its next landmark must have come | Read twice | A long pipe cannot be read twice. They wait for one batch, one minute or two seconds of silence at most |
| A run of one second counts only near the start of a log, if what follows fits too, and not within one rotation | Always | Exports that all end with a poller's flows must pass. One that has nothing else now fails |
| Up to half of them lie where the time goes back furthest. A log may break off there, if it goes on further down | Cut the log at such places | A wrong cut would stay for good. A landmark that is never used does no harm |

## A piece keeps its own cursor

At first a piece's new rows extended the cursor of the log that it lay in. That was wrong in four ways within an hour of testing. The piece was [unknown again](bugs/rerun_of_overlapping_exports_counts_twice.md) once its landmarks were thinned, and the log itself [no longer fitted its cursor](bugs/scan_seen_by_two_gateways_stops_a_log.md).

So a cursor now covers all the records of its own log and no others. A landmark only leaves flows out (`ingest/send/echo`). Rows wait from one landmark to the next, which proves them. Two kinds cannot be proven: those above the first landmark, and those before the place where the two logs part. The run fails for both, and the rest follows the likelier history:

| The landmark comes | The log is taken for | Unproven rows, in 0.7.0 |
|---|---|---|
| Near the top, or near a place where the time falls back into the other log's | A piece | Were left out if they were of the other log's time |
| Below many rows of its own | Another device's | Were sent |

Since 0.8.0 [both kinds are unsure](unproven-rows.md).

A log keeps a landmark where its own rows begin. A folder that expires in the steps in which it was sent comes to begin just there, so nothing is unproven, and the run passes.

## Costs and limits

- A cursor grows by about 17 bytes a landmark, before base64. It drops landmarks to stay within 1,024 characters. Release 0.6.0 ignores them, and its cursors get them with their next batch.
- An unsent record takes 24 more bytes, so that it can be left out later. The speed was not measured.
- The cluster lists cursors by their first time. So a run lists back from each day in hand until it has met 4,096, and misses a log that began before those.
- A piece between two landmarks still counts again. No cursor of a fixed size can know every piece.
