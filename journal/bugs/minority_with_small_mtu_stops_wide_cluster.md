# minority_with_small_mtu_stops_wide_cluster

Found by a model testing bad links. While 34 of 70 nodes passed no packet over 1,400 bytes, no version came in 70 s.

- **Cause.** Small knocks and probes passed, so every attempt took those nodes back, and used them as helpers.
- **Fix.** [After a jam, links must pass full packets](../bad-links.md), and a node that then reaches hardly anybody says so. The same scene had 98 versions, and a longest wait of 14 s.
- **Test.** `Links.SoIsAMinorityOfAWideClusterThatPassesNoFullPacket`.
