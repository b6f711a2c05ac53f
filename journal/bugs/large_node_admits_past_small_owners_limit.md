# large_node_admits_past_small_owners_limit

**Found by:** a model testing the fixes to memory limits

**How it showed:** With founders of 4,000, 300 and 300 MB, batches that were sent to the large one took the small ones to 743 MB.

**Cause:** A node multiplied its own allowance by the number of workers, as if all were like it.

**Fix:** The `Sizing` record has the room and the share of the smallest node that takes tiles. A node that is clearly larger admits by those.
We did not let it plan with the smaller limit and its own measurements, since a large node keeps more freed pages, and would refuse for good.

**Test:** `HeadroomTest.ALargeNodeAcceptsOnlyWhatTheSmallestOwnerCanTake`, and `CapacityTest.TheSmallestOwnerIsRecordedBeforeAnyShareIsMeasured`.

**Cost:** The smallest owner decides which batches get 413, at every node with tiles. The record lags the share by up to a sixteenth of the tensor.
