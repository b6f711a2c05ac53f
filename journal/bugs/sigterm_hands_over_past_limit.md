# sigterm_hands_over_past_limit

**Found by:** a model testing the fixes to memory limits

**How it showed:** A small node joined a full pair. SIGTERM to one of the pair took the other to 1,433 of 1,000 MB, where SIGKILL did not.

**Cause:** A node that stops asked only whether some node that stays takes tiles.

**Fix:** It asks whether those have the room, by the `Sizing` record. If they have not, it stops without a hand-over, and the leader decides as after a crash.

**Test:** `CapacityTest.AStopHandsOverOnlyWhatACrashWould`.

**Cost:** Every heir counts as the smallest, so among unequal nodes a stop may cost a recovery that it need not.
