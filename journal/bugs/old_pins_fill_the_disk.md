# old_pins_fill_the_disk

**Found by:** a model testing the operator's tools

**How it showed:** Ninety pins took no disk under 0.4.0. After the upgrade they were stored until a disk of 400 MB counted as full, and batches got 429.
Every pin stayed readable.

**Cause:** A granted pin must outlive a restart of all, so its version is stored. The choice is between that promise and new batches, and a refusal loses nothing.

**Fix:** The behaviour stands, since a full disk refuses batches by design. What was missing is the upgrade step, which the changelog and the manual now have.
