# one_undeletable_file_stops_all_batches

Found by a model testing disks. One file that could not be removed filled its node's disk, and all batches got 429.

- **Cause.** The loop that deletes old files gave up at its first error, and began with the same file each time. So did those for objects, sealed copies, deliveries, models, old versions, drafts and the marks of boots.
- **Fix.** `discard` logs the failure and lets the loop go on. The file is tried again later.
- **Test.** `StuckFile`, for the log, objects and sealed copies.
