# large_reads_pass_memory_limit

**Found by:** a model testing bad input and the guards

**How it showed:** 200 requests for `components?top=1000` at once took a nearly empty node past its limit of 1,000 MB.

**Cause:** Hundreds of reads may run at once, and a reply's memory is counted only once it has been made.

**Fix:** Lists of components or findings, and reads with a large `top`, have a quota of their own with four threads. The
script's node now peaks at 129 MB.

**Test:** `test_many_large_reads_at_once_stay_within_the_memory_limit` in `tests/model/test_publishing.py`.

**Cost:** A node makes at most four such replies at a time.
