# one_bad_disk_stops_sealing_on_all

Found by a model testing disks. One of three nodes could not write its copies of sealed files, and no node sealed anything.

- **Cause.** A sealing needed every worker's draft on its own disk.
- **Fix.** That node drafts its file in memory, as a filing does. This holds one bin's file beside its cells until they are sealed.
- **Test.** `Sealed.OneDiskThatFailsEveryWriteOfACopyKeepsNobodyFromSealing`.
