# pinned_read_fills_spared_node

**Found by:** a model trying to break the fixes to memory

**How it showed:** One read while the large node was away took such a node to 128 of 100 MB, and all ingest was refused.

**Cause:** `Holder::restore` loads a whole share.

**Open:** Ingest now goes on. No fix of the memory was tried.

**Test:** Its script in `tests/known_issues/`.
