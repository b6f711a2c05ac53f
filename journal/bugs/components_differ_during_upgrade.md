# components_differ_during_upgrade

**Found by:** a model that recorded and checked histories

**How it showed:** In a rolling upgrade, one version's `components` were other bytes from upgraded nodes.

**Cause:** They added the field `cancelled`, which release 0.4.0 lacks.

**Fix:** The ledger notes the first version that is published at protocol 5. Earlier ones never have that field, so
their bytes do not change after the upgrade either.

**Test:** `StateTest.OnlyVersionsThatNoOlderNodeServesAreOfLevel5`, for the ledger's part. The finder's script with that
program passes.
