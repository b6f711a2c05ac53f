# lone_upload_gets_408_on_small_node

**Found by:** a model testing the clients

**How it showed:** An idle node of 2 GB answered 408 to every try of a steady 18 MB upload. Another model found the same
for a download, as `lone_download_is_cut_on_small_node`.

**Cause:** Slow clients were cut whenever their share was overdrawn, also by one that was alone.

**Fix:** While nobody waits, the largest transfer is left out of that sum.

**Test:** `Http.ALoneTransferMayBeSlowAndLargerThanTheMemory` in `src/serve/connection_test.cc`.

Two slow transfers that are each larger than the share can still cut each other. That is from the code, and was not
shown on real nodes.
