# site_map_cannot_drop_an_exporter

Found by a model that tested 0.8.0. With a former customer's router off the map, a log was refused at a row that had been sent.

- **Cause.** The reader threw at any such row, and does not know where the cursor is.
- **Fix.** It marks the record, and the run stops only if that would have to be sent.
- **Test.** `test_an_exporter_may_leave_the_map_once_its_rows_are_sent`.
