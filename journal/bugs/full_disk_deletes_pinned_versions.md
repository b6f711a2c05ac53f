# full_disk_deletes_pinned_versions

**Found by:** the manual, which listed it as a limit (K28), and then a model testing recorded histories under faults.

**How it showed:** A full disk made pinned versions 410.

**Cause:** A pin was granted with no regard to room, and its files gave way to ingest.

**Fix:** [How a pin is kept](../keeping-pins.md). Those files are now only a cache.

**Test:** `tests/api/test_versions.py`, `test_a_pin_with_no_room_is_refused_and_the_others_stay`.

**Cost:** A pin may get 429 for room, and pins can fill a disk so that batches do.
