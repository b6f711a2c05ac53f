# idle_argus_connection_counts_again

**Open, as in 0.7.0. Found by** a model that tried variants of Argus's reports.

`CON` says that a TCP connection is open, and is read as "this record was cut", which ties the next one for two minutes. A keep-alive every ten minutes counts each time. With `ra -Zb` the flags tie them for a day. The states of `-z`, `-Zs` and `-Zd` are not read at all.

**Not built:** a bit of its own for "known to be open", beside `was_cut`, which a long record that has ended also sets. It would have to go into the cursors.

**Test:** `tests/known_issues/test_exporters_copies.py`.
