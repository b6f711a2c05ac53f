# small_pinned_list_is_forgotten_for_good

**Found by:** a model trying to break the fixes to the clients, pins and removals

**How it showed:** The only pinned list left the ledger, and without a quorum it got 503 despite `allow_stale`. Release
0.4.0 kept all lists.

**Cause:** `State::choose_listed_versions` counts unpinned versions against the budget.

**Open:** No fix was tried.

**Test:** Its script in `tests/known_issues/`.
