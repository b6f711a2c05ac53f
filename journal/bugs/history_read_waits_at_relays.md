# history_read_waits_at_relays

Fixed. Found with [history_read_halves_blindly](history_read_halves_blindly.md). It costs time, and no answer is wrong.

- **Cause.** In a cluster of over 256 nodes, a relay holds each bulk request for 100 ms, to pool those of a checkpoint or a recovery (`Router::path_to`). A search reads a file's footer, directory, labels and pages one after the other, and each read that takes a relay waits that long. The cache normally saves the opening of a file.
- **Measured.** Only in the simulation, which shrinks that limit. With no cache and 3 cells at a time, a search of 236 cells made 189 scans and 3,186 reads in 228 s. Reads took either a few milliseconds or a multiple of about 105. With a pooling of 77 ms, that step moved with it.
- **Fix.** A relay passes a request on at once if the last one for that link came from the same node, since nothing could be pooled with it. Requests that several nodes make at once still wait, as is meant.
- **Test.** `RouterTest.ARelayHoldsOnlyTheFirstOfOneNodesRequestsInTurn`. It has not been measured on a real sparse cluster.
