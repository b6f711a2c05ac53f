# small_member_voids_room_for_failure

**Found by:** a model testing the fixes to memory limits

**Open.** With a small member that gets no tiles, one crash can take a large survivor past `--memory-limit-mb`.

**Cause:** `failover()` and `fewest_workers()` count every voter as an heir, but small workers inherit nothing.

Only the root of an attempt knows who is small, so a fix must put that in the ledger. 0.4.0 overfills the small node at once.
