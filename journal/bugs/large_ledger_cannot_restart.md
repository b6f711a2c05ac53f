# large_ledger_cannot_restart

**Found by:** a model testing storage

**How it showed:** With 4,096 scans and 120 pinned versions, every start ended with "not a zstd frame, or one past the
limit".

**Cause:** A snapshot of any size was written, and one of over 1 GiB was refused when read. Each pinned version keeps
its revisions of the findings, and only the number of pins was bounded.

**Fix:** A snapshot is bounded only by what its frame could hold, so such a folder opens. Large findings of pinned
versions leave the ledger: see [few_pins_exhaust_the_budget](few_pins_exhaust_the_budget.md). The ledger's other parts were already bounded by
counts. The same mistake was in the surveys: the most findings that may be listed did not fit one record, so they were
never recorded. A large survey now takes several.

**Test:** `Applier.ASnapshotOfMoreThanAGibibyteIsReadBack`, `AtLevel.PinsKeepStoredFindingsInTheBookOnlyWhileTheyFit` and
`BookTest.RecordsTheLargestFindingsInSmallPartsAndShortensSome`.

**Cost:** See there.
