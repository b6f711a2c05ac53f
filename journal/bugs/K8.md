# K8

**Found by:** the measurements of release 0.4.0

**Open.** Under a stream, rows of established hosts lag between full refreshes. On the classic stream, seed 913, 67% were
within 10% of their least-squares row at the worst of 30 checks, and 99.9% at the median. Nearly all of the others were destinations. The part that
lasted after a crash is [row_lags_for_good_after_restart](row_lags_for_good_after_restart.md).

**Cause:** Not the changes that wait: a flush moved the worst of 50 checks from 83.7% to 83.8%. The cache takes a row's old cells to be spread over time as the model is.
That is wrong for the hosts that a pattern reaches first in an hour. [A new host](new_host_before_its_peers_keeps_row_of_zeros.md) is the extreme case.

**Tried:** Solving both host modes from all cells in every flush. Every row was then right after a flush, but between two
flushes the worst of 20 checks had 88.6%. A flush cost 2.9 us an entry, where it had cost 0.08, and a whole node spends about 2 us. It also holds a dense row for every label. So it was not kept.

**Fixed for new hosts:** From a million cells on, one that came before its peers had a row of zeros until a full refresh. Now all rounds note such hosts, and the next flush solves them from their cells.
Growth in an open bin calls for a flush as waiting changes do. In a cluster of 1.4 million cells under a trickle, the row was right when read 4 s later, on one node and on three. It is still zero in the versions before that flush,
because finding a destination's cells takes a pass over all, which a round cannot afford. A restart loses the notes of so large a tensor, and none are made for a pattern that has no component yet.
The tests are `InALargeTensorAnEarlyHostGetsItsRowAtTheNextFlush` and `AFlushGivesHostsThatCameBeforeTheirPeersTheirRows` in `src/cp/`.
On the standard stream, rounds took 0.69 us an entry for 0.60, and flushes 0.12 for 0.04, in one run each. On seed 913 the worst of 30 checks had 85% for 79%.

**Also tried:** Treating every host that a growing component pulls at as such a one, with 16 times the notes. The worst check had 67%, nearly all of the wrong rows still destinations, and flushes cost 1.0 us an entry.

**Not tried:** Solving only the column of a component that has few sources, from those sources' cells.

**Test:** `tests/test_known_issues.py`, `test_hosts_rows_keep_up_with_a_stream`, on request. It asks for 99%.
