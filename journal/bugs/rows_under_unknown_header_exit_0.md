# rows_under_unknown_header_exit_0

**Found by:** a model testing the fixes to the clients.

**How it showed:** The rows under a further header with unknown names in another order were left out, with exit 0.

**Cause:** The file failed only at a row that was an entry by the header before. The others counted as broken, or as zero.
JSON lines after a table were even taken for headers, and counted nowhere.

**Fix:** Under such a header, any line with two addresses fails the file. A header of another width or separator, one that is a comment,
and a part in another format are noticed by the broken row under them. The file then fails, and the rest of it is still sent.

**Test:** `test_a_part_of_a_join_that_cannot_be_read_fails_its_file` in `tests/exporters/test_exporters.py`.

**Cost:** Such files now end with exit 1.

**Single broken rows** still leave the exit code at 0 without `--strict`. Release 0.4.0 promises that, each row is reported with its line,
and a torn line would otherwise fail every later run over its folder.
