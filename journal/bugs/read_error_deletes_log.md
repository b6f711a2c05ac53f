# read_error_deletes_log

**Found by:** a model testing storage

**How it showed:** One EIO at the start of a cluster of one, and an intact log file was deleted.

**Cause:** `Shelf::load` took a failed read for a torn tail, and a file with nothing in the index counted as unused.

**Fix:** A file that was not read to its end is kept and tried again every 5 s. It may go only when the node is audited
and the catalog needs no repair. See [destruction.md](../destruction.md).

**Test:** `Shelf.ReadErrorsAtTheStartLoseNothing`, `Shelf.AnUnreadFileGoesOnlyWhenItIsGivenUpAndAForeignOneNever`.

**Cost:** A torn file stays until a repair ends.
