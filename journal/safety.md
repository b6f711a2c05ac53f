# One answer to whether the data is safe

## The problem

Release 0.6.0 asked that question in five places, and each looked at other books. `up` knew the catalog, the objects and the pins, but not the history's late stripes.
The refusal knew only the catalog. Lost objects were left out on purpose. Models that replaced disks as the manual says lost acknowledged rows through each gap.

## The design

`ledger::Safety` has the one list of what is stored, and every question goes over that list.

| Who asks | The question |
|---|---|
| The census | Which voters lack their part of a piece that would not outlive a minority? They are `repairing`. |
| A change of voters, and the deletion of a log file that could not be read | Is every piece safe, also under the next voters? |
| `status`, the metric, a removal | How many bytes are on too few running nodes? |
| The refusal | Are acknowledged rows among them? |
| Admission, folds, merges, recodes, saves, filings and rewrites of pins | Are all rows known to be readable, counting only nodes that have audited their disks? |

The last row is for folders that stand in for unmounted volumes. With most nodes on such folders, a stripe with k = 1 is still readable. Rewriting it gives it a larger k,
so it then depends on the stand-ins, which the refusal tells the operator to throw away. Hence the rule: while rows are unreadable, only what is itself unreadable may be rewritten.
That exception is needed, since the ledger never puts a node back among a stripe's holders. A read asks the others all the same, so a fold or a save is how a returned folder counts again.

Freeing is held where it is decided: at the record that replaces a piece. The sweepers delete only what no book names, and no book can name it again, so stopping them would save nothing.

## What was considered

| Option | Verdict |
|---|---|
| Set the `repairing` flag in the ledger for late stripes too | It changes the effect of an old record, and is one more copy of the answer. The receipts already say it. |
| Refill a late stripe in place, as an object is | It would shorten `repairing` after a backfill, but needs a new record. Not built: a fold is the repair. |
| Go on taking batches beside a lost pack | They would be written to the stand-ins. Only a lone voter does, since it has no other folder to wait for. |
| Refuse only for losses that date from a resume | The ledger cannot tell rot from an emptied folder, or date a loss. |
| A command that writes lost data off | Queries over those hours would then need a way to say that they are incomplete. Shortening the history does the job, and takes every member's word. |

## The cost

Since 0.8.0, [an unreadable hour stops no batches](history-index.md#an-unreadable-hour) on the original folders.

- After a backfill, a new disk is `up` only once the late stripes are folded.
- A cluster of two or more that has lost an hour of its history for good refuses batches, and does not repair its window, until the operator shortens the history or restores a backup. That includes one which lost the hour under 0.6.0.
- No node gains or loses its vote while anything is unreadable. A machine can still be replaced.
- Each question walks the objects and the late stripes. The catalog's stripes are walked only while they need repair or a node has not audited its disk. This was not timed.
