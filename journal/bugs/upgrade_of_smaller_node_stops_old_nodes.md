# upgrade_of_smaller_node_stops_old_nodes

**Found by:** a model testing the operator's tools

**How it showed:** Five nodes were upgraded one at a time, one of 6 GB and four of 8. When the smaller came back, all three nodes of 0.4.0 stopped with `a record has format 5`, and did so at every start.

**Cause:** The leader proposed a `SparingAttempt` whatever the cluster's protocol. Only its effect waited for protocol 5, and 0.4.0 cannot read the record. The tests of upgrades had equal nodes, and their stand-in for the last release reads every record.

**Fix:** Nobody is spared below protocol 5. The ledger also refuses to propose any later kind of record until then, so that such a mistake can stall a step, but cannot stop a node. The other new kinds were read through, and each already waits.

**Test:** `CapacityTest.NobodyIsSparedUntilAllAreUpgraded`.
