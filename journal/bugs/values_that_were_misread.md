# values_that_were_misread

**Found by:** models reading the code of `ingest` and the Python client.

| How it showed | Cause | Fix |
|---|---|---|
| `1.77E9` passed for an exact time. | Only a signed exponent counted as rounded, since Java writes exact times with no sign. | With under six digits, it needs a row above it whose time is within an hour. |
| A JSON row with `"count": null` was left out as zero. | Null was read as Zeek's `-`. | It is read as an empty field, so it is 1, or zero in a column that `--column` names. |
| The Python client sent times of pandas' `Float32`, which are rounded to 128 s. | They come as Python's floats, and so passed the test for float32. | They keep their type, and are refused. |
| The Python client failed every call once it met one node with a bad certificate. | It raised at once, and stayed on that node. | It moves on, and raises at once only if no node is trusted. |
| A row that was commented out was sent if its first column was unused. | Only a `#` that spoiled the row made a comment. | So does one before a blank, an address, a time or the first row's value. |
| A log failed as sent before its first line was whole, if a log beside it began with that line's start. | The other log had one receipt, as a cut line of 0.3.0 has. | A log at hand shows that its line is whole. |

**Tests:** `test_a_log_is_read_rightly` and `test_a_log_is_refused_with_its_cause` in `tests/test_exporters.py`, `TakesARoundTimeOnlyAfterOneThatBearsItOut` in
`src/flows/batch_test.cc`, `test_a_bad_value_is_refused_with_its_cause` and `test_tokens_and_tls` in `tests/test_python_client.py`, and
`test_a_first_line_begins_like_the_whole_one_of_a_log_beside_it` in `tests/test_ingest_matching.py`.

**Cost:** A log or a batch that begins in the one second in 100,000 that Java writes so has those rows refused, with the cause.

**What cannot be told:** `#12` in an unused first column is a ticket's number, or row 12 commented out. It is sent, as it is in a batch body.
