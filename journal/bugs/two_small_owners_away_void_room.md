# two_small_owners_away_void_room

**Found by:** a model trying to break the fixes to memory

**How it showed:** Of nodes of 600, 600, 600, 130 and 130 MB, the small ones stopped 3 s apart, and the rest filled. Both returned. After two large ones crashed, an acknowledged batch was not published.

**Cause:** The first to leave was compared with the other small node, which still worked. So it counted as a heir, and no later attempt looked at it again.

**Fix:** Each attempt looks at all absent voters that still count. That needs their last reports, which [a new leader lacks](outage_of_mid_sized_owner_voids_room.md).

**Test:** `TwoFarSmallerOwnersThatLeaveInTurnAreNoHeirs` in `src/cluster/leader/capacity_test.cc`.
