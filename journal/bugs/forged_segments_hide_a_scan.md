# forged_segments_hide_a_scan

**Open. 0.7.0 counted these rows, in a feed's first log.**

A probe with PSH, ACK and data, or with RST, looks like the middle of a connection whose start is out of sight. It is stored as unsure, and findings skip it. A volley of one size from one source port counts, since no client has that. A scanner that changes its port or the size, or a log with no bytes and packets, gives no volley. Queries still show the rows.

**Not built:** let the findings list a source whose unsure cells are a scan, with a low score. Unpaired datagrams from servers are unsure too, and would be listed, so the cell would have to say which kind it is.

**Test:** `tests/known_issues/test_unsure_bounds.py`.
