# year_starts_anew_in_each_file

**Found by:** a model mending syslog's years.

**How it showed:** With `--year 2025` on a folder of December's and January's files, January's flows landed a year early, with exit 0.

**Cause:** Each file had a clock of its own.

**Fix:** A file's dates go on from the file before it (`ingest/series/years`). That is the one rotated before it, or any earlier one if both were written in the months of their rows. Once a file was sent, its cursor keeps its year. Otherwise a spring beside a December, with no summer between, fails.

**Not used:** a file's own time alone. Last January's log may be copied this January, and the user has said its year. So a file that is given by itself begins in that year.

**Cost:** With a numeric `--year`, each such file is sampled once or twice more, and has one more look-up.

**Tests:** `test_the_year_goes_on_from_file_to_file` and the two below it in `tests/exporters/test_syslog.py`.
