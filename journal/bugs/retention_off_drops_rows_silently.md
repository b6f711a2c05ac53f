# retention_off_drops_rows_silently

**Found by:** a model testing the stored cells

**How it showed:** After the flag was taken away, rows from before the old window got 200 with `outside_window` 0, and
were not stored.

**Cause:** Nothing ever cleared the share's `window_start`, and the acknowledgement counted times only while retention
was on.

**Fix:** The workers open the window when retention ends or is lengthened, and a batch with old rows waits for that.
Times are counted whenever there is a window. See [the decision](../agreed-retention.md).

**Test:** `test_old_rows_are_stored_again_once_retention_is_ended_or_lengthened` in `tests/storage/test_retention.py`.

**Cost:** Versions wait for one save at each such change, and `window_start` can go back to null. While nodes of 0.4.0
are members the window stays, and the rows are counted.

**Wrong guesses and what is left:** Clearing `window_start` alone would let the next recovery bring expired rows back
from the log, and then fail its check.
