# log_files_use_up_descriptors

**Found by:** a model testing storage

**How it showed:** Under a limit of 1,024 files, a node stopped accepting connections after about 3,000 small batches.

**Cause:** The shelf kept every log file open.

**Fix:** It keeps at most 64 open, and opens the others on demand.

**Test:** `RealStore.ManyFilesTakeFewDescriptors`.
