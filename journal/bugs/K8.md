# K8

**Found by:** the measurements of release 0.4.0

**Open.** Under a stream, rows of established hosts lag between full refreshes. On the classic stream, seed 913, 83.1%
were within 10% of their least-squares row at the worst check, and all at the median. No fix was tried. The part that
lasted after a crash is [row_lags_for_good_after_restart](row_lags_for_good_after_restart.md).

**Test:** `tests/test_known_issues.py`, `test_hosts_rows_keep_up_with_a_stream`, on request. It fails with that figure.
