# large_count_retires_all_patterns

**Found by:** a model testing the clients.

**How it showed:** One count of a million retired the seven other components of a tensor of raw counts, with rank to
spare.

**Cause:** Pruning dropped what had under 3e-7 of the whole tensor's energy. Beside a still larger count, the loss of a
merger was also lost in rounding.

A new pattern below that share got no component either. Contests are judged by fits that are summed in floats, and cannot see its gain.

**Fix:** A component is measured only against those that it overlaps, and a merger costs at least its rounding. While the weakest
component is lost in the fit's rounding, a refresh ends with *faint contests*. Those are judged by pruning, which needs only Gram matrices.

**Test:** `src/cp/rows_and_ids_test.cc`, the tests with `HugeCount` in their names.

**Cost:** One more scouting in a full refresh, if a column is unused or nearly so.
