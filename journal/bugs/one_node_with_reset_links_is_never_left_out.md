# one_node_with_reset_links_is_never_left_out

Found by a model testing bad links. One node of 17 with such resets cut the pace to an eighth, and kept its work.

- **Cause.** Each lost message waited for a ping, and nothing was held against the node while attempts published.
- **Fix.** As for [a minority](minority_with_reset_links_stops_versions.md). The pace is then as before the fault.
- **Test.** `Links.SoIsOneSuchNode` and `Teams.ABrokenConnectionIsMadeUpForWithoutAPing`.
