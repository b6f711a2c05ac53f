# minute_files_of_two_gateways_hide_rows

**Found by:** a model comparing recent fixes of `ingest` with 0.6.0, which did not have this bug.

**How it showed:** Two gateways wrote a file each minute, in two folders. 60 of 61 calls were left out, with exit 0.

**Cause:** Only an overlap of over 60 s showed two devices, and such files are shorter than that.

**Fix:** Where two paths differ in their letters, an overlap of a second and of half the shorter file is enough. Paths with equal letters are joined first.

**Paths that differ only in digits** cannot get that threshold, since one exporter's short files can overlap just as much. So for each number in the path, the short files that keep one value of it are taken as one run. If two runs overlap by the usual 60 s, that number names a device, and counts as letters do. The seconds of a time such as `00-05-10` do not, as they come round each minute. Two files are also of two devices if they share over 30 s, and three quarters of their joint time.

**Cost:** Two numbered devices are still one in their first minute, if one of them has only a few seconds of rows in it. Those are also the files of one exporter with a late record.

**Tests:** `DevicesThatRotateEachMinuteDoNotHideEachOthersCalls` and the three below it in `src/tools/ingest/series_test.cc`.
