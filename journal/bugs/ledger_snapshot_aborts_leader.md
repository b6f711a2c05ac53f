# ledger_snapshot_aborts_leader

**Found by:** a model testing storage

**How it showed:** A node joined a cluster whose snapshot had over 256 MiB, and the leader aborted.

**Cause:** The snapshot was one message, and the network aborts on one past its limit.

**Fix:** The router sends any such message in pieces (`net/pieces.cc`), so no other large message can abort a node
either. Pins have [a budget](large_ledger_cannot_restart.md) too. Smaller messages go whole, as nodes of 0.4.0 expect.

**Test:** `Rpc.AMessagePastTheNetworksLimitArrivesWholeAndInOrder`, and
`Ledger.ASnapshotThatOutgrowsAMessageGoesInPieces` in the simulation.

**Cost:** None.

**Wrong guesses and what is left:** If a piece is lost, the leader sends the whole snapshot again, as before.
