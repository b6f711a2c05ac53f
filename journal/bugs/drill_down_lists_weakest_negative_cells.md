# drill_down_lists_weakest_negative_cells

**Found by:** a model testing the stored cells.

**How it showed:** For a component of negative values, the drill-down listed weak cells.

**Cause:** Stored cells were chosen by their signed count.

**Fix:** They are chosen by its magnitude. `cell_store_test.cc` expected the signed order, and now expects this one.

**Test:** `tests/model/test_components.py`, `test_the_strongest_cells_of_a_negative_component_come_first`.

**Cost:** None.
