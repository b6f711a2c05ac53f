# K8

**Found by:** the measurements of release 0.4.0

**Open.** Under a stream, rows of established hosts lag between full refreshes. On the classic stream, seed 913, 67% were
within 10% of their least-squares row at the worst of 30 checks, and 99.9% at the median. Nearly all of the others were destinations. The part that
lasted after a crash is [row_lags_for_good_after_restart](row_lags_for_good_after_restart.md).

**Cause:** Not the changes that wait: a flush moved the worst of 50 checks from 83.7% to 83.8%. The cache takes a row's old cells to be spread over time as the model is.
That is wrong for the hosts that a pattern reaches first in an hour. [A new host](new_host_before_its_peers_keeps_row_of_zeros.md) is the extreme case.

**Tried:** Solving both host modes from all cells in every flush. Every row was then right after a flush, but between two
flushes the worst of 20 checks had 88.6%. A flush cost 2.9 us an entry, where it had cost 0.08, and a whole node spends about 2 us. It also holds a dense row for every label. So it was not kept.

**Not tried:** Solving only the column of a component that has few sources, from those sources' cells.

**Test:** `tests/test_known_issues.py`, `test_hosts_rows_keep_up_with_a_stream`, on request. It asks for 99%.
