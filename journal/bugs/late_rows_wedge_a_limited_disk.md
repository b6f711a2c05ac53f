# late_rows_wedge_a_limited_disk

**Found by:** a tester of 0.8.0's tools for operators.

**How it showed:** three nodes with 170 MB of disk each got a burst of late rows with ever new IPv6 hosts. In three runs of six, every batch from the 23rd on got 429 for the two minutes that were watched. The same rows were all taken if they came with pauses.

**Cause:** a fold took every waiting stripe, up to four million entries. It needs room for its pack beside those stripes, failed, and was tried again at the same size.

**Fix:** while the cluster refuses batches for its disks, each stripe is folded alone and at once. The script then took 22 or 23 s in three runs of three. The small packs are merged later, as any are.

**Test:** `tests/storage/test_late_bursts.py`. It takes 20 s. Without the fix a fold may still get through by chance: three runs gave 51 s, 118 s and a failure.
