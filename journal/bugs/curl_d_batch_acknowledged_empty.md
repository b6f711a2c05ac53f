# curl_d_batch_acknowledged_empty

**Found by:** a model testing the clients

**How it showed:** `curl -X PUT -d @file` got 200 with no entries, and the right body then got 409.

**Cause:** `-d` drops line ends, and the one line left passed for a header with many ignored columns.

**Fix:** A body with no rows is refused if a name in its header starts with a digit. Asking for a line end after the
header was the first idea, but `echo $(cat file)` joins the rows too, and ends its line.

**Test:** `CsvBody.RowsThatLostTheirLineEndsAreNoHeader` in `src/flows/batch_test.cc`.
