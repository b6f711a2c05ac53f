# few_pins_exhaust_the_budget

**Found by:** a model that recorded and checked histories

**How it showed:** With 2,000 scans that went on, the fifth pinned version got 429, where 1,024 are promised, and
`tidecp export` failed while those pins stood.

**Cause:** The fix of [large_ledger_cannot_restart](large_ledger_cannot_restart.md) gave pinned findings 64 MiB of the
ledger, and each such version listed 16 MB.

**Fix:** Findings of over 64 kB go into the fragment store with the version's rows. When the ledger's findings pass 64
MiB, it forgets those of the older such versions. Smaller ones come to 64 MiB for all 1,024 versions.

**Test:** `tests/findings/test_pinned_findings.py`, and `AtLevel.PinsKeepStoredFindingsInTheBookOnlyWhileTheyFit` in place of
the test that demanded the refusal.

**Cost:** A pin writes those findings. A read of forgotten ones may wait for the fragment store, and gets 503 if too few
of its holders run.
