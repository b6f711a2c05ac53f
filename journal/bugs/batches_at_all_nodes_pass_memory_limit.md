# batches_at_all_nodes_pass_memory_limit

**Found by:** a model testing the core

**How it showed:** Nine collectors each sent one large batch to another node at once. All were taken, and nodes of 400 MB reached 482. Killed at the limit, they never published.

**Cause:** One batch may take the room of all workers. A writer allowed for the other writers only by multiplying its own queue, which was empty.

**Fix:** A batch that would not fit if every writer took one like it first claims the room at the leader (`intake/claims.cc`). That costs such a batch one
round trip. In three runs one of the nine was then taken, and the highest peak was 265 MB. Giving each writer only its own part would have been simpler, but
the largest batch would then not grow with the cluster.

Claims live in the leader's memory, so batches that straddle an election can still share the room. So can those that use the reserve of a full cluster's new bin, and all below protocol 5.

**Test:** `tests/memory/test_shared_room.py`, and `WritersThatEachHaveRoomForABatchDoNotAllTakeOne` in `src/intake/room_test.cc`.
