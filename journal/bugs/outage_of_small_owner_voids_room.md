# outage_of_small_owner_voids_room

**Found by:** a model testing the core

**How it showed:** Nodes of 600, 600 and 200 MB filled while the small one was down. It returned and was spared. After one crash an acknowledged batch was not published.

**Cause:** `State::spared_members` counts an absent node only if it was spared when it left. One that had tiles counts as a full heir, and `smallest_footprint` forgets its limit.

**Open.** No fix was tried. Keeping its limit in the `Sizing` record would not do, since only a node itself says that it is full. The ledger must know which absent members are small.

**Test:** Its script in `tests/known_issues/`.
