# batch_of_new_labels_kills_every_start

**Found by:** a model testing bad input and the guards

**How it showed:** One batch of 421,200 entries with new labels in five modes got 200, and took the node past its limit
at every start.

**Cause:** An entry was priced as one new label, and can bring one in each mode.

**Fix:** The receiving node estimates how many different labels a batch names. It counts as that many entries, if that
is more, until it is published (`intake/room.cc`).

**Test:** `test_a_batch_is_priced_by_its_labels` in `tests/model/test_publishing.py`.

**Cost:** One more hash of each key at intake. Batches of mostly different labels must be smaller on a small node.

**Wrong guesses and what is left:** A folder that has such a batch already needs the memory for its rows. Nothing in it
is damaged, but its node must be given a higher limit.

Since [large_batch_starves_all_senders](large_batch_starves_all_senders.md), this batch gets 413, as it could never fit. The finder's script knows only 200 and
429, and so cannot judge that. The test in `tests/model/test_publishing.py` expects the 413.
It is right: one dense copy of those 2.6 million rows takes 333 of the 600 MB, and a refresh holds about three. A script that also shrinks its batch after a 413 got
107,060 entries in, with a peak of 262 MB. `test_a_new_bin_that_would_fit_an_empty_node_must_wait_on_a_fuller_one` has the case of a 429.
