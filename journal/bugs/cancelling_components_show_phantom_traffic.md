# cancelling_components_show_phantom_traffic

**Found by:** a model testing the fit and the factors. It is K14.

**How it showed:** On the sample logs, 26 of 32 components peaked at a cell with no flows, and nothing said that they
cancel.

**Cause:** The promise of fit needs such components there, since a refit uses them.

**Fix:** A component's reply has `cancelled`, which is true if the others take back over half of it at its strongest
cell. The console lists those last, with a note in place of the weight.

**Test:** `tests/model/test_components.py`, `test_components_that_cancel_are_marked`.

**Cost:** The reply reads one row for each mode of each component.
