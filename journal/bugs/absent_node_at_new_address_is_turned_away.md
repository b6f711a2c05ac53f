# absent_node_at_new_address_is_turned_away

**Found by:** a model testing the fixes to agreement

**Open.** A node that missed a resume, and returns with its folder at a new address, is turned away.

**Cause:** `TcpNetwork::is_foreign` admits a caller from before a resume only from its listed address, which keeps out the original of a copy.

It returns at its old address, or can be replaced.
