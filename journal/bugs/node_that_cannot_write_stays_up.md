# node_that_cannot_write_stays_up

**Found by:** a model testing the operator's tools, with a library that made writes fail

**How it showed:** A node whose writes all got ENOSPC, or whose fragment files got EIO, was listed `up`, so an operator would stop another.

**Cause:** `up` asked only about the ledger and the copies of rows. Writers went round the node, and its control log waited for room.

**Fix:** The node tells the census while its control log waits, or its last write of fragments failed. It is then `repairing`.
The shelf tries a small write every 5 s, or an idle cluster would never see the disk recover. A disk that only refuses for lack of headroom stays `up`, since the refusal names it.

**Test:** `Room.ANodeWhoseWritesFailIsNotUp` in `src/testing/simulation/room_test.cc`.

**Cost:** None on a sound disk.

**Wrong guess:** A trial file with a name of its own. It stayed behind if a real write succeeded first, which a random simulation showed.
