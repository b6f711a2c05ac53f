# cut_off_node_says_zero_batches_behind

**Found by:** a model testing recorded histories under faults.

**How it showed:** A node that was cut off said `batches_behind` 0 under `allow_stale`, with ten batches acknowledged elsewhere.

**Cause:** It subtracted from its own count of batches, confirmed or not.

**Fix:** The figure is null unless the read was confirmed. See [Staleness across restarts](../staleness-across-restarts.md).

**Test:** `src/testing/simulation/pins_test.cc`, `ANodeThatIsCutOffCountsNoBatchesAndIsNotReady`.

**Cost:** `allow_stale` readers get no count, also from a healthy node. A scrape of `/metrics` costs a confirmation.
