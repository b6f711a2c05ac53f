# short_log_passes_for_a_sent_one

**Found by:** a model comparing two builds of `ingest` on random folders of short logs that share flows.

**How it showed:** Rows were called "sent before" and left out, with exit 0, in 62 of 700 such folders.

The figures here are from 700 new folders, sent to a stand-in for the cluster. Each has 2 to 6 logs of 1 to 20 Zipf flows, all of one second, with
plain, dated or numbered names. They are sent at once, as the folder grows, or one by one, and then once more.

| Folders | 0.4.0 | Before | After |
|---|---|---|---|
| Every row stored once | 499 | 551 | 578 |
| Rows missing, and exit 1 | 44 | 16 | 86 |
| Rows missing, and exit 0 | 156 | 131 | 35 |
| A row stored twice | 1 | 2 | 1 |

**Cause:** A log is known by its content, and a short one, of under 8 flows of one second, is easily matched by chance.

**Fix:** A run now uses the names and times of its files, and the rows around the match. Only the first case sends more than before.

| A log | It passed for | Now |
|---|---|---|
| Has all of a short file of its own rotation, below new rows | A join | It is sent whole. |
| Has all of another short log amid its own rows | A join | The rest is sent, and it fails, naming the lines. |
| Ends with all of a short file that was written after it | A join | The same. To send the rows would be a guess, since copying mixes up times. |
| Is short, and equals the start of a file that name and time both put earlier in its rotation | An old copy | It fails, except in a follower, where it may yet grow. |
| Parts from another file after a few flows of one second | A log that differs from where a run ended | It fails, and nothing is sent. |

One more mistake stored rows twice. A later file of a rotation was known by its first flow alone, so the rest of an earlier join passed for that file's flows.

No folder that was right became wrong, also where 0.4.0 had sent it. One that had rows stored twice now lacks a row instead, in the first way below.
Of 300 folders with copies, gzipped copies and old copies, and 300 with joins too and their times shuffled, all pass, also after 0.4.0.

**Cost:** A true join with no headers fails, with the right rows stored, if a short part lies between two that are not given by themselves.
So it does if it ends with a short part, is older than that part's file, and the part above is not given. It stores a short part twice if it is named as a rotation
of the same log, and the part above is new. Each file of up to 16 KiB is read once more.

**What failed:** To fail every join that is older than a short part refused 26 of 400 sound folders with shuffled times.

**Open in 0.5.0:** In 35 folders the evidence is that of ordinary use, which must pass.

| Folders | Written | The same bytes, names and order of times come from |
|---|---|---|
| 32 | `a.csv` has flow 1, and `b.csv` has 1, 2 and 3, or 1 alone | A copy of `b.csv` when it had one row. With `flows.csv.1` and `flows.csv`, or rising dates, it is a snapshot, or the first step of copy and truncate. |
| 3 | `a.csv` has flow 1, and then `b.csv` has 2, 3 and 1 | A new log of 2 and 3, with `a.csv` joined to it. |

In 4 of the 86 only the first run fails, since a rerun finds the rows above the match sent, and takes them for another file's.

Rows that follow a supposed join go on the short log's chain. If later logs change what matches, a rerun may not find them there, and sends them again.
That is the one folder above. Where 0.4.0 had sent the folders, which took more for joins, a rerun stored rows twice in 16 before and in 4 after.
To find those rows, a rerun would have to trust matches that are more often chance. That was not tried.

**How it ended.** Partly right, partly refused, and partly two readings. With [the cursor](../cursor.md), a rerun sends nothing again. A short file that is the start of a sent log is refused when it comes alone, and so is a file that ends with all of a one-row log. A file that is the start of another given file, or that ends with all the distinct rows of an older short log, has [two readings](../cursor.md#bytes-with-two-readings).

**Tests:** `tests/ingest/test_ingest_short_logs.py`, and `test_a_short_log_that_equals_the_start_of_another_is_refused_until_it_goes_by_name` in `tests/ingest/test_ingest_chance.py`.
