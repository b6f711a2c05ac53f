# ready_while_refusing_every_batch

**Found by:** a model testing the operator's tools, which thought that it might be intended

**How it showed:** While a full disk made every batch get 429, `/readyz` was 200 on every node.

**The text was wrong, and not the system.** A 429 for a full cluster is the same at every node, so no other node would
take the batch. If `/readyz` failed then, a load balancer would drop all nodes at once. Collectors would lose the 429
with its cause and its `Retry-After`, and readers would lose a cluster whose reads are promised to go on. Release 0.4.0
answers 200 too. The manual now says so, and names `tidecp_refusing` as the figure to watch.
