# sifted_reads_shut_out_others

**Found by:** a model trying to break the fixes to memory

**How it showed:** The large node was down, and 400 analysts each read one row of a pinned version at a member of 80 MB. That took 77 s, 61 got 503, `latest` waited 18 s, and the peak was 114 MB.

**Cause:** The fix of [pinned_read_fills_spared_node](pinned_read_fills_spared_node.md) made each request pass over the whole share, one at a time. Those who waited held the threads of all reads.

**Fix:** All lookups of rows that wait for one share are served by one pass. In one run the same reads took 2 s, and the peak was 62 MB.

**Test:** `LookupsThatWaitForTheVaultShareAPass` in `src/versions/versions_test.cc`.

**Cost:** An export from such a node still takes a pass for each page: 40 s for a million rows, against 2 s when the share was read whole.
