# K5

**Found by:** a model reading the manual

**How it showed:** No loss was seen. After a failure, versions were published before the rebuilt cells had been checked,
and in a load they never were.

**Cause:** The check needed every old bin, and those are read behind the rounds. In a load no version has the
checkpoints' totals.

**Fix:** Each save writes a manifest: the tensor's totals, and those of each tile and period. A recovery adds the
manifest's figures for what it has not read, and checks the sum before its first version. Each period must match the
manifest as it is read. What the manifest does not list is read at once. A load is checked against the saved totals.

**Test:** `WrongCells.*`, which plant mistakes in the ledger, and `Manifest.*`.

**Cost:** Tiles that moved or were cut since the last save are read whole before versions resume. So is everything until
the first save after an upgrade. A load that 0.4.0 saved has only its checksums. None of this was timed at scale.

**Notes:** Reading all bins before the first version would have been a few lines, but gives up a stall that is
independent of the history. Totals by bin in every version would have cost every round.
