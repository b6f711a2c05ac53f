# Sites by exporter

## The problem

A batch had one site, and a log's or a partition's batch moves one cursor. In a provider's feed, each batch has rows of many customers. Two customers' 10.9.9.5 merged into one host, and equal calls of theirs passed for two routers' copies.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A reader and a cursor for each site | Each would parse the whole feed |
| A batch for each site, under one cursor | The rows and the cursor are no longer stored together. After a crash the rest must be rebuilt exactly, but unsure rows depend on where the reader paused |
| The client makes the sites' keys | It needs their numbers, which only the cluster may give |
| **The body names each entry's site** | Chosen. It is 2 bytes an entry. The node that receives it places the hosts as before, so nothing that nodes store or exchange has changed |

## The rules

- A connection's key has its site only if one end is private. So a public flow that two customers' routers saw still counts once.
- An unknown exporter stops the log or the topic. As a broken row it would be passed by the cursor, and lost.
- An empty site is refused, and `-` means none. A forgotten cell of a spreadsheet would otherwise join customers in silence.
- A cursor notes that a map was used, but not what it held, so the map may grow between runs.

**Not measured:** the cost on a node of batches with thousands of sites. Each new site takes one control record, in turn.

**Test:** `tests/ingest/test_site_map.py`.
