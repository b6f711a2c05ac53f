# stalls_that_go_on_starve_others

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** While 120 stalled uploads a second arrived, 9 of 10 small batches got 503 after 20 s. Release 0.4.0
has it too.

**Cause:** `Quota::next_waiter` served the newest first, and newer stalled clients got ahead of a request that had
arrived whole.

**Fix:** A waiter whose whole body has arrived cannot stall, so it goes first. The script as it was first written now
passes.

**Test:** `Http.ABodyThatHasArrivedGoesBeforeNewerOnesThatStall` in `src/serve/connection_test.cc`.

**The remainder** was a body that does not fit the kernel's buffer: with 500 kB, ten of ten got 503. Until it is read,
nothing tells it from a stalled one, and the node has memory to try about ten a second. Cutting clients sooner would cut
distant ones too, and only moves the rate at which it fails.

**How it ended:** For two seconds after a stalled client has lost its memory, unfinished batches are read to a nameless file
(`serve/spool.cc`), and take memory only once they are whole. The file has 2 GiB, and the same rule for cutting. So to fill
it, stalled bytes must arrive at about 2 GB/s, which is more than the event loop reads. On a small disk it is an eighth of the free
space. A full queue alone spools nothing, since backpressure should stay in the sender's socket.

**Tests:** `Http.StalledUploadsWaitOnDiskAndMayStillFinish`, and `test_stalled_uploads_that_keep_coming_starve_no_batch`, which was the script.
