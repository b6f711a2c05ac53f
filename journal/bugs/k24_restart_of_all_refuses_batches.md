# k24_restart_of_all_refuses_batches

**Found by:** a model testing the stored tensor.

**How it showed:** After all nodes restarted, batches were refused "for memory" at 180 of 1,500 MB.

**Cause:** Until its first version a node grants 3% of its memory, and a batch beyond that made the cluster count as full for 3 s more.

**Fix:** Such a batch waits up to 5 s for the node to know its room, and never makes the cluster count as full. If it is then refused, the cause names the recovery.

**Test:** Only the reproduction, which passed once. No test in the project has a recovery that is slow for certain.

**What is left:** The 3% stays, so a long recovery still brings 429.
