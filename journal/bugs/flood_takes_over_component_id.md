# flood_takes_over_component_id

**Found by:** a model testing the fit and the factors.

**How it showed:** A flood took the id of the service that it hit, and the service was reported as newborn.

**Cause:** Ids passed on by resemblance to the frozen model, which the flood's unpublished round had bent.

**Fix:** A round that closes the gate keeps the model from before it, as `Model::shown`. The refresh compares with that.

**Test:** `src/cp/rows_and_ids_test.cc`, `AServiceKeepsItsIdWhenAFloodHitsItsServer`.

**Cost:** Such a refresh reads the rows twice.
