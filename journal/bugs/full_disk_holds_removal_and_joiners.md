# full_disk_holds_removal_and_joiners

**Found by:** a model testing the operator's tools

**How it showed:** With two disks of four full, a removal got 202 and never ended, and the nodes that were added to make room stayed `joining`.

**Cause:** The removal was checked against memory, and not against the disks. It cannot be taken back, and one change of votes is prepared at a time.

**Fix:** A removal of a node with tiles gets 409 unless a majority of the voters that stay have room for a checkpoint on their disks.

**Test:** `Room.ARemovalIsRefusedWhileMostOtherDisksAreFull` in `src/testing/simulation/room_test.cc`.

**Cost:** Disks that other files have filled must get room before the cluster shrinks.

**Wrong guess:** That newcomers only had to go first. The probe left half of the disks with less than the 32 MiB that are kept for the control log, and its control, with no
removal, failed too. No majority can store a byte there, so the data cannot be made safe for a fifth voter either. Batches stop long before that, so only other files
or a lowered limit get a disk so full. The manual now says to free it.
