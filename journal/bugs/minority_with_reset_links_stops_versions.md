# minority_with_reset_links_stops_versions

Found by a model testing bad links. With one packet in 200 reset at 8 of 17 nodes, no version came in 75 s.

- **Cause.** A lost chunk ended the attempt, and a reset counted against no link.
- **Fix.** [Receipts](../receipts.md), and [a bar for all nodes whose connections keep breaking](../bad-links.md). The same scene then had 154 versions.
- **Test.** `LostMessages`, `Links.AMinorityWhoseConnectionsBreakIsLeftOutAtOnce` and `BreaksTest`.
