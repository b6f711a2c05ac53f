# log_equal_to_anothers_start_is_dropped

**Found by:** a model testing `ingest` on logs.

**How it showed:** One collector's log of one row was dropped with exit 0, since another's began with that row.

**Cause:** The start of a given file always passed for its copy, unless it was a later file of one rotation.

**Fix:** Under eight rows of one second fail too if the longer file lies in another folder. In the same folder they still pass for a copy, as the seeded histories demand. So does a short log that is sent first, if the longer one is later given without it: those are the bytes of a log that grew and was moved.

**Cost:** A true copy of that kind in another folder fails.

**Test:** `test_a_short_log_equals_the_start_of_one_in_another_folder` in `tests/ingest/test_ingest_short_logs.py`.

**Within one folder** it stayed open in 0.7.0. The bytes of a second collector's log equal those of an early copy, so only the names could tell. That was built: the short file failed unless one stem held the other, was a number, or had a word such as `copy` or `old`.
It named `east.csv` beside `west.csv`, and `gw1.csv` beside `gw10.csv`. But it refused the true copies of eight existing tests: `early.json` beside `grown.json`, `state-1.json` beside `state-50.json`, and `b.csv` beside the join `all.csv`. Those names differ just as two collectors' do, so it was undone. `--by-name` or a `--sensor` for each collector says which is meant.

**The safe default:** It cannot be decided. `east.csv` with one row beside a `west.csv` that begins with it is two collectors, and `early.json` beside `grown.json` is one. So the short file now fails, and both are named, unless the longer is a later state of the same rotated log, or has it joined below another log. At first joins failed too, but only if the longer part happened to be sent first.

**Test:** `test_a_short_log_is_not_taken_for_a_copy_of_its_neighbour` in `tests/ingest/test_ingest_short_logs.py`.
