# copy_on_retired_machines_takes_rows

Open. Found by a model testing the fixes. A `--moved` copy on the retired machines that it came from gets the live senders' rows, and they exit 0.

- **Cause.** A copy gets a branch only if most of its own addresses change. Here it was the original that moved.
- **Fix.** None has been tried.
- **Test.** `tests/known_issues/copies/copy_on_retired_machines_takes_rows.py`, which is expected to fail.
