# check_publishes_early_host_with_row_of_zeros

**Found by:** a model testing answers.

**How it showed:** A new host came before its peers, in a tensor of 450,000 cells. Their flows came in a batch that made a sweep due, while an earlier full refresh was running.
The first version that covered them gave the host a row of zeros, where least squares has 0.400. Three of four runs showed it.

**Cause:** `mend()` skipped the early hosts if the gate was closed and a sweep due, since the refresh would solve all rows. But a check can open the gate with the rows as they are.

**Fix:** The shortcut is gone. Four runs of the scene then had the right row in all 28 tries.

**Test:** `OpensItWithTheRowOfAHostThatCameBeforeItsPeers`, in `src/cp/check_test.cc`.

**Cost:** In a tensor of under a million cells, a round that makes a sweep due may take a pass over the cells, as other rounds do. It was not timed.
