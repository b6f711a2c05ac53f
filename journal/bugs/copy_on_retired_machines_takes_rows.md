# copy_on_retired_machines_takes_rows

**Found by:** a model testing the fixes

**Showed:** A `--moved` copy on the retired machines that it came from got the live senders' rows, and they exited 0.

**Cause:** A copy judged itself, by whether its own addresses had changed. Here it was the original that moved, which only the clients can know.

**Fix:** Each reply names the cluster's machines, and the client sends the last back. A resumed cluster that lacks one answers 421. See [the lineage](../lineage.md#whose-place-is-it).

**Cost:** After folders of an earlier, smaller membership are put back, a sender goes on only if those have most of its machines and URLs.

**Test:** `test_a_copy_on_retired_machines_gets_no_rows` in `tests/backup/test_trials.py`
