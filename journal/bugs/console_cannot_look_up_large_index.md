# console_cannot_look_up_large_index

**Found by:** a model testing the answers of findings, lookups and the console.

**How it showed:** On a generic tensor the console could not look up an index above 65,535.

**Cause:** It asked for the findings of that port.

**Fix:** It asks for findings only if the tensor is of flows.

**Test:** `test_shows_a_generic_tensors_long_labels_and_small_counts`.
