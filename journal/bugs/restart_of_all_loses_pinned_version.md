# restart_of_all_loses_pinned_version

**Found by:** the manual, which listed it as a limit (K28), and then a model testing recorded histories under faults.

**How it showed:** A restart of all kept the pin and lost its rows.

**Cause:** Only the latest version was read back.

**Fix:** [How a pin is kept](../keeping-pins.md).

**Test:** `src/testing/simulation/pins_test.cc`, `OutlastARestartOfAll`.

**Cost:** See there.
