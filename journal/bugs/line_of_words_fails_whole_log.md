# line_of_words_fails_whole_log

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** A title, a repeated row of units or a footer failed a whole log.

**Cause:** Any line of distinct words was refused as an unknown header.

**Fix:** The log fails only at a row under such a line. The units of the first header may repeat.

**Test:** `test_a_log_is_read_rightly` in `tests/exporters/test_exporters.py`.

**What is left:** A remark of as many words as there are columns, in the midst of rows, still fails the log, with the cause.
