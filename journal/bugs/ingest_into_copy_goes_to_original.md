# ingest_into_copy_goes_to_original

**Found by:** a model testing the operator's tools

**How it showed:** A backup was restored beside the running original, with one member left out. `ingest` into the copy
exited 0, but 21 to 37% of its rows went to the original.

**Cause:** The copy still listed the URL of the member that was left behind, and clients adopt every listed URL.

**Fix:** Such a member is listed with no URL, which also guards older clients and `members remove`. The original would
also [turn the batches away](follower_feeds_removed_machines_new_cluster.md), which covers the moment in which a moved
member has not yet told its new URL.

**Test:** `test_rows_for_a_copy_do_not_reach_the_original`.
