# moved_copy_takes_live_senders_rows

**Found by:** a model testing the operator's tools

**Showed:** A `--moved` copy on a removed machine took the rows of the live cluster's running senders. Some exited 0 with 1,800 of their 3,200 rows in the live cluster. 0.6.0 has this too.

**Cause:** A node answered for any ancestor that it was resumed from. Only restores were guarded.

**Fix:** Clients also send the cluster's `branch`, which a resume in place keeps and a move changes. A descendant with another answers 421, and a client follows it only as it would [a restore](../lineage.md).

**Cost:** A sender follows a real move only if most of its URLs stay. Senders of 0.6.0, and copies below protocol level 7, are not guarded.

**Test:** `test_a_copy_gets_no_rows_of_its_originals_senders` in `tests/backup/test_lineage.py`
