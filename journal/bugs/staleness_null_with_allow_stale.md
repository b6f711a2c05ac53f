# staleness_null_with_allow_stale

**Found by:** a model testing recorded histories under faults (K31).

**How it showed:** A restarted node gave null staleness under `allow_stale`, though its peers knew it.

**Cause:** It borrowed a bound only for a confirmed read.

**Fix:** [Staleness across restarts](../staleness-across-restarts.md).

**Test:** `tests/api/test_versions.py`, `test_a_pin_and_its_staleness_outlast_a_restart_of_all`.

**Cost:** A small file, written every 2 s at most.
