# k9_join_after_cut_first_line_counts_twice

**Found by:** a model testing the clients and connectors.

**How it showed:** A log whose first line was sent cut counted again in a join.

**Cause:** Its chain was named after the cut line, which a join does not have.

**Fix:** The line is left where it seems cut ([Unfinished lines](../unfinished-lines.md)). Otherwise the rest of the log gets
a chain of its own, which a join finds; the join then adds the true first row beside the cut one. A chain that 0.4.0 went on
with under the cut name is still not found.

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_a_cut_first_line_does_not_hide_its_log_in_a_join`.

**Cost:** None.
