# scrub_misses_block_index

**Found by:** a model reading the code (K4), and shown by a model testing storage

**How it showed:** A flipped bit in a block index was never repaired, and the next start deleted the file.

**Cause:** The scrub read only the fragments that the index in memory named.

**Fix:** It opens each file by name and walks its blocks as a start does. All that lies behind a bad index is reported,
and served until it is rewritten. The control log is scrubbed too, and rewritten from memory.

**Test:** `Shelf.TheScrubFindsAnyFlippedByteThatAStartWould`, `Storage.TheScrubSeesWhatAStartWould`,
`Disks.TheScrubMendsWhatTheNextStartWouldMiss`.

**Cost:** The control log is read once a minute, or less often if it is large.
