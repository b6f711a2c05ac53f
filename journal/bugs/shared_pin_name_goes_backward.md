# shared_pin_name_goes_backward

**Found by:** a model testing the core

**How it showed:** Several clients pinned under one name at three nodes, one of which lost packets. A client that had read version 105 as the latest was given 102 as the pinned latest.

**Cause:** A request chooses its version before it proposes `PinVersion`, so records of one name can commit out of order. The late one moved the pin to its older version.
The other request then answered with that, or had been granted a version that was no longer pinned. 0.4.0 chose the version as the record was applied.

**Fix:** The ledger ignores a record that would move a pin to an older version, and its request gets 503. A request also gets 503 if it finds the name on a version below
the latest that it had confirmed, which takes a `DELETE` between the two records.

**Test:** `StateTest.ADelayedRequestDoesNotMoveAPinToAnOlderVersion`. The second check has no test of its own.

**Cost:** Of two requests for one name at once, the slower may get 503.
