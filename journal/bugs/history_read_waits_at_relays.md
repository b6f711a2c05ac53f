# history_read_waits_at_relays

Open. Found with [history_read_halves_blindly](history_read_halves_blindly.md). It costs time, and no answer is wrong.

- **Cause.** In a cluster of over 256 nodes, a relay holds each bulk request for 100 ms, to pool those of a checkpoint or a recovery (`Router::path_to`). A search reads a file's footer, directory, labels and pages one after the other, and each read that takes a relay waits that long. The cache normally saves the opening of a file.
- **Measured.** Only in the simulation, which shrinks that limit. With no cache and 3 cells at a time, a search of 236 cells made 189 scans and 3,186 reads in 228 s. Reads took either a few milliseconds or a multiple of about 105. With a pooling of 77 ms, that step moved with it.
- **In the tests.** A random trial that draws all three settings can come near its limit of 300 s for a client's answer, so another timing may still pass that limit.
- **Next.** Let a search's reads pass relays at once, and keep pooling for repairs and recoveries. That needs a measurement on a sparse cluster, and has no test yet.
