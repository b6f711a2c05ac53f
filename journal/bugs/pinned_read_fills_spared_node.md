# pinned_read_fills_spared_node

**Found by:** a model trying to break the fixes to memory

**How it showed:** One read of a pinned version while the large node was away took a member with no tiles to 128 of 100 MB.

**Cause:** A node that finds neither holder of a pinned share reads it back from the fragment store, and it read all of it into memory.

**Fix:** If the share may not fit, the node passes over it a megabyte at a time, and keeps only the rows that the request needs. The same read then peaked at 37 MB.
Each list, and each page of an export, costs a pass, and [lookups of rows share one](sifted_reads_shut_out_others.md). That lasts only while both holders are away. Answering 503 would have been simpler, but a pin is promised through any minority.

**Test:** `AShareThatDoesNotFitIsReadFromTheVaultInPieces` in `src/versions/versions_test.cc`, and
`test_a_small_member_serves_a_pinned_version_that_it_could_not_hold` in `tests/memory/test_room_for_failures.py`.

**Wrong guesses:** A list of components took 17 s at first, since it reads up to a row for each component and mode. The pass for the list now keeps those rows.
