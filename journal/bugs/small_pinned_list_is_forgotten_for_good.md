# small_pinned_list_is_forgotten_for_good

**Found by:** a model trying to break the fixes to the clients, pins and removals

**How it showed:** The only pinned list left the ledger, and without a quorum it got 503 despite `allow_stale`. Release
0.4.0 kept all lists.

**Cause:** `State::choose_listed_versions` counted unpinned versions against the budget of the pins.

**Fix:** It counts only the lists that are stored for a pin.

**Test:** `AtLevel.VersionsThatAreNotPinnedTakeNoPinnedFindingsFromTheBook`.

**Cost:** The ledger may hold the pins' 64 MiB beside the lists of the last 10 s.
