# history_merge_passes_memory_limit

**Found by:** a model testing the files

**How it showed:** Eight million late rows between different hosts took a node of 500 MB far past its limit.

**Cause:** A fold held 4 million entries and a merge 8 million cells, with all their labels, whatever the limit.

**Fix:** Each may take a twentieth of the limit, by the bytes and labels that it holds. A fold then writes its packs and goes on, and a merge halves the range of its file. The history's cache and the writer's tables follow the limit too. A node remembers the packs that it has merged, or it would join their small files for ever. `Archive::file_of` still holds one whole late stripe.

**Cost:** Small nodes write more and smaller packs, which a query must sum until they are merged. Just after 1.2 million such rows, a node of 500 MB had peaked at 65 MB against 165, and counted them in 33 s against 4 (one run each, on a busy machine).

**Test:** `test_late_rows_of_many_hosts_are_folded_within_the_memory_limit` in `tests/storage/test_history_room.py`.
