# hourly_folders_count_connection_each_hour

**Found by:** a model testing logs.

**How it showed:** In folders such as `hour=03`, one connection counted 12 times.

**Cause:** Only folders of digits were left out of a series' name.

**Fix:** The times of their rows chain files. [The design](../forgotten-connections.md) has the options and the wrong guesses.

**Cost:** Each file is sampled before it is read.

**Test:** `ManyFilesUnderAnyNames` in `src/tools/kafka/routes_test.cc`, and `EachDeviceGoesOnFromItsOwnFiles` in `src/tools/ingest/series_test.cc`.

**Since 0.8.0** the connection of this case is stored once as [unsure](../unsure-rows.md), since it is open in the first minute of the feed and has no flags. Its first file equals any later one that is sent alone, so it cannot count. `test_one_connection_lasts_through_the_files_of_aws` demands that one entry, and a count of 1 if it begins later.
