# full_memory_files_empty_bins_first

Found by a model testing the core. Ten bins of old logs filled a node whose window had 720, and the collector stayed refused. With hourly bins that would last a month.

- **Cause.** A full cluster files one bin in each bin's time, and began with the 710 empty ones.
- **Fix.** Each such step goes on until it has passed a tenth of a usual bin's cells, so strays do not slow it either.
- **Test.** `Retention.AFullClusterFilesItsOldestRealBinAtOnce`.
