# two_of_five_away_lose_pinned_version

**Found by:** the manual, which listed it as a limit (K28), and then a model testing recorded histories under faults.

**How it showed:** Two neighbours away made a pinned version unreadable.

**Cause:** They were its only holders.

**Fix:** [How a pin is kept](../keeping-pins.md).

**Test:** `src/testing/simulation/pins_test.cc`, `OutlastAnyTwoOfFiveAway`.

**Cost:** See there.
