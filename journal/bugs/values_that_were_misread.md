# values_that_were_misread

**Found by:** models reading the code of `ingest` and the Python client.

| How it showed | Cause | Fix |
|---|---|---|
| The Python client sent times of pandas' `Float32`, which are rounded to 128 s. | They come as Python's floats, and so passed the test for float32. | They keep their type, and are refused. |
| The Python client failed every call once it met one node with a bad certificate. | It raised at once, and stayed on that node. | It moves on, and raises at once only if no node is trusted. |
| A log failed as sent before its first line was whole, if a log beside it began with that line's start. | The other log had one receipt, as a cut line of 0.3.0 has. | A log at hand shows that its line is whole. |

**Tests:** `test_a_bad_value_is_refused_with_its_cause` and `test_tokens_and_tls` in `tests/api/test_python_client.py`, and
`test_a_first_line_begins_like_the_whole_one_of_a_log_beside_it` in `tests/ingest/test_ingest_matching.py`.

Three more, `1.77E9`, a null count and a row that is commented out, [read two ways](rows_that_read_two_ways.md).
