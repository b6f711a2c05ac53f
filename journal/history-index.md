# A month of history that can be used

## A query for one host

A query fetched the directory and some keys of every file before it could rule one out. An hour of the full feed has a file from each node, with a directory of over a megabyte.

| Option | Outcome |
|---|---|
| An index of hosts for each day | Not built. It needs a job that reads a day's keys again, a new record, and a rule for the packs that come later or are cut. It would save 23 of 24 small reads |
| A Bloom filter in each file | Not built. It is still a read for each file |
| Page the directories | Not built. The format of sealed files is frozen |
| **A filter for each file, laid out so that one read gives a label's block of them all** | Kept (`history/label_index.h`) |

The writers of a pack size their filters alike, and swap slices of them in one exchange. So an index is made with its pack, goes with it, and is never stale. A label costs 10 bits, and one file in a hundred is opened in vain.
A row has its own checksum, and a damaged one rules no file out. Ports are indexed too. A network of more than 32 addresses is searched as before, and so are the packs of earlier releases until they expire.

Nine processes held 720 hours of 13,000 cells, in 6,493 files. That build merged no packs, as happens with large hours, counted the bytes that were read from objects, and could ignore the index. Each figure is one query with empty caches.

| A query over all hours for | Files opened | With the index | MB read | With the index |
|---|---|---|---|---|
| An absent destination | 6,493 | 30 | 26.2 | 0.49 |
| An absent source | 6,493 | 45 | 33.4 | 0.58 |
| The median destination, with 15 cells | 6,493 | 31 | 57.5 | 0.72 |
| The median source, with 8 cells | 6,493 | 53 | 33.4 | 0.65 |
| A source among the busiest hundredth, with 1,336 cells | 6,493 | 103 | 34.1 | 1.54 |
| **The busiest destination,** with 143,000 cells | 6,493 | 6,483 | 94.4 | 94.6 |

So most hosts cost a twentieth to an eightieth. **A host that is in every file gains nothing,** and a source that is in every hour only the number of nodes. Paged directories would be the next step for those.
What is left for the others is two small reads for each hour. The index's share of the disk was not measured: it is 10 bits for each label of a file, which at the full feed is 4% of that file.

## An unreadable hour

[Writes were held](safety.md) while any acknowledged row was unreadable, since most nodes might be running on empty folders that stand in for unmounted volumes. What is written to those is lost when the real ones come back.
But a new disk takes hours to fill, and a minority that goes down meanwhile stopped all ingest for the sake of an old hour.

The ledger can tell the two apart after all. A stand-in is a holder of no stripe and no checkpoint of the log, and cannot become one while writes are held. So if a majority hold some part of the log, and the window is readable,
the cluster goes on. The hour is still counted as unreadable, its holders stay `repairing`, the members stay, and it is repaired when its fragments return.

We first meant to count any fragment as proof. But objects with a small k are refilled onto stand-ins. A catalog with no log at all proves nothing, and counts as original.
The rule changes what a record does, so it begins at protocol 8.

## Backups

Each run read every file that it kept, to find rot. That is 12 TB for a month of the full feed.

| Option | Outcome |
|---|---|
| Trust size and time alone | Rot would spoil every later backup in silence |
| Note each check in the file's time | A second copy by rsync would then fetch those files again |
| A cursor in the manifest | It changes a stored format |
| **Take the arc of ids that the clock has passed since the last run** | Kept. It has no state, and reads each file once in 30 days however often backups run |

A file that was written after the manifest, or has the wrong size, is always read. So is at least a gigabyte, and with it all of a small folder. A nightly run reads a twenty-fourth of the folder, which is about what a month's history gains in a day.
The price is that silent rot in a large folder may now stay for 30 days. `restore` still checks everything first. This was counted in a test, and not timed at size.

### Can it be as safe as before?

Not in the same time: rot in a byte shows only to someone who reads it.

| Option, none timed | Outcome |
|---|---|
| Commit first, and then read the rest | The cluster is let go early, but the command takes as long as in 0.7.0 |
| Parity in the folder, so that `restore` mends what nobody saw | The only way to have both. It is a new stored format, and was not built |
| **Say so, and let `--check-all` read everything** | Kept. A run also prints how much it left unread |

Reading the code for this showed that the 30 days did not hold either. An arc began at the *end* of the last run, with a quarter added. An hourly backup that takes 20 minutes skipped a sixth of the circle, and the same sixth in each cycle. A file that was written to during a run, after its check, also passed for unchanged. A run now dates its files and the manifest to its start.
