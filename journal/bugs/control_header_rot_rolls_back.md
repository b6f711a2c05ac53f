# control_header_rot_rolls_back

**Found by:** a model testing storage

**How it showed:** One flipped bit in the header of the current control file, and a rebooted node served an older
version.

**Cause:** Rot was recognised only by the salt in that header. Without it the file passed for a snapshot that was never
finished. A missing file did the same, and so did rot in the last write.

**Fix:** An empty file names the newest generation that was synced. The salt is also written after each write, once it
is synced. See [destruction.md](../destruction.md).

**Test:** `Storage.NeverFallsBackToTheOlderFileInSilence`. `Storage.RotShowsWithNoWitness` replaces a test which
demanded that rot in the last write go unseen.

**Cost:** One write of 8 bytes, with no sync, after each write to the control log, and one sync of the folder for each
snapshot.
