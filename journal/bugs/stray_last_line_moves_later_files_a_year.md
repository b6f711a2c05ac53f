# stray_last_line_moves_later_files_a_year

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A stray `Jan  1` ended a December file, and all later files landed a year late. Last January's file, unpacked this January, landed in this year. And `fw.log.9` did not take the year of `fw.log.10`.

**Cause:** The next file got the last month, but not the one before, to which a log may jump back. A file's time was trusted if only its month fitted. Names of two lengths were never taken for one rotation.

**Fix:** Both months are handed on. A file's time must lie within three days of its last row. A longer number is an earlier file.

**Cost:** Outside a rotation, a January file that was written over three days after its last flow is not moved to the next year.

**Test:** `test_a_stray_last_line_does_not_move_the_next_file` and its two neighbours in `tests/exporters/test_syslog.py`.
