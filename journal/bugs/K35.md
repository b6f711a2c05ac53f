# K35

**Found by:** the simulation (seed 77020085)

**How it showed:** A founding was cut short, and a second `init` said that the cluster existed.

**Cause:** The founding's own entries had been compacted, and any snapshot passes for a record.

**Fix:** No snapshot is taken before the first record.

**Test:** `src/testing/simulation/members_test.cc`, `AFoundingThatIsCutShortIsDoneAgainHoweverShortTheLog`.
