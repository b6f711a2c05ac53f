# large_count_retires_all_patterns

**Found by:** a model testing the clients.

**How it showed:** One count of a million retired the seven other components of a tensor of raw counts, with rank to
spare.

**Cause:** Pruning dropped what had under 3e-7 of the whole tensor's energy. Beside a still larger count, the loss of a
merger was also lost in rounding.

**Fix:** A component is measured only against those that it overlaps, and a merger costs at least its rounding. **Still
open:** a new pattern below that share gets no component while the huge count is in the tensor. Contests are judged in
floats, and cannot see its gain.

**Test:** `src/cp/rows_and_ids_test.cc`, `AHugeCountRetiresNoPatternThatItDoesNotTouch`.

**Cost:** None.
