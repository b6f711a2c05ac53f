# Connections whose earlier rows are out of sight

Since 0.8.0 [unsure rows](unsure-rows.md) replace the guesses, the shelf and the roster that are described here.

## The problem

[The rules](records-and-connections.md) assume a day's memory of open connections. In 0.6.0 they got seven files, two stretches of a partition, 450,000 connections, or nothing from an earlier pipe, and file names decided what was one series.
Twelve scripts showed it. In eleven a long connection counted again and again, which looks like a beacon. In one, a gateway's calls were lost.

## The design

- **Times chain the files** (`ingest/series/chains`). Each file is measured from its first block and the last 64 kB of every other. Files of one kind that never overlap are one chain, and names play no part.
  Files whose rows name an observer are one chain even if they overlap, since the rules can tell the routers apart. Other overlapping files are parted: each begins as a chain, and those with the most similar names are joined first, unless that would put concurrent files together.
- **The memory knows what it lacks** (`Past::follow`, and each sweep that drops an open connection). Then a record that shows by itself that it is a further one is left out, under a heading of its own.
  A lone ACK waits for its reply: a server answers a scanner with RST or not at all, and a keep-alive with ACK. A firewall's end is left out only if it logs eight beginnings for each end that has none.
- **Cursors say where a log lies in its feed** (`Extent`): its times, the log that it follows, and the feed's start. A log with nothing before it in the run looks for a cursor that ends where it begins (`ingest/series/forerunners`).
  Where rows name no observer, each log can be followed once, so a new device's first log is still a start.
- **A partition has one reader.** Stretches only say where a new consumer starts to read again, and now last a day or 4 million rows.
- **A late file is read after those that were sent without it**, since they have counted the connections that it begins. Across runs, the cursors must prove that.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Where does the memory go between runs? | A local file. The cluster. Nowhere. | Nearly nowhere. A file follows neither a partition nor a restore, and a cursor has 768 bytes. It holds the 48 longest flows that have no flags, as those would be the false beacons. |
| How are files grouped? | Better patterns for names. Each file takes the nearest free predecessor. Joining by similarity. | The last. Patterns were the bug. On paper, taking the nearest crossed two devices whenever one had a short file between two of the other's. |
| Kafka's readers | Keep two that take turns, each with a prelude. One. | One. Two give equal flows after any restart, but only because a running consumer forgets as much as a restarted one. On a busy partition it would guess about every long connection, all the time. |
| The memory's size | 450,000 open connections and the rule above. More. | 2,250,000, taken only when that many are open. UDP shows nothing by itself, so to forget such a flow while it is due fails the log. |

## The shelf

Two kinds of record cannot show that another log has counted their connection: the next of a flow with no flags, and the beginning of a session that was counted at its end. So a log names those connections in pages (`ingest/shelf`), which are cursors with no rows. A restore takes them back with the rows, and the cluster needs no new format.

Pages belong to a sensor's day, and not to a log. A page for each log would add up to 565 cursors every five minutes, while a day's pages are rewritten in place. They are written after the rows, so a crash between the two leaves them to the rerun. Keys have 47 bits, since the cursor's 28 would take one new flow in 8,000 for one of 32,768 old ones.

To count a backfill's sessions only at their ends would need no pages, but loses every session of a rule that logs only beginnings.

## Formats

A log's cursor gained a last field, which 0.6.0 does not read, so its number stays 1. A cursor without it is taken to reach any log under the same header that begins within 26 hours.
A partition's cursor is `k2.OFFSET.ROWS.CONTEXT.TIME.HASH.ORIGIN.PRELUDE`. `k1` is still read. A consumer of 0.6.0 stops at `k2` with an error.

## Wrong guesses

- **A reply can stand in for its connection.** It had the start and flags of the keep-alive after it, which then counted as an equal row. The property test failed at half of its seeds.
- **The cursor that a log follows has its lasting flows.** Devices that send in turn follow each other's cursors, and 60 flows became 300. All cursors that end near the log now give theirs. Old states of one flow then crowded out others, at one seed of 200.
- **A file needs measuring only when another appears.** Two logs that a follower met in their first minute stayed one chain, and 5 calls were lost when one was read again. A file is now measured before it is read from its start, and when it has doubled.
- **A flaky new test** showed that a followed file which was empty at first sight never got the memory of the file before it.

## Tests

`kafka/routes_test.cc` makes traffic of four kinds of exporter, sends it by eleven routes, and compares the cells with those of the connections themselves. 500 seeds passed, and CI runs 12. `ingest/series_test.cc` has several devices, late files and cursors of 0.6.0.

`Stream.GivesTheSameFlowsWhereverItIsInterrupted` demanded that a running consumer forget what a restarted one lacks, which is the bug. Its successor demands the flows of a log, with any stretches, and through restarts with the default ones. Restarts with short stretches moved to the property test.

## Cost

`ingest --dry-run` of nfdump's CSV, three alternate runs on a busy machine:

| | 0.6.0 | Now |
|---|---|---|
| 3.2M rows in 8 files | 2.9 to 3.5 s, 211 to 229 MB | 3.1 to 3.6 s, 219 to 244 MB |
| Two routers' copies of 2M flows | 3.5 to 3.7 s, 282 to 295 MB, each flow twice | 3.7 to 3.8 s, 452 to 473 MB |

Not measured: the files of many named routers are parsed one after another, compressed files are unpacked once more, and a consumer that takes over a quiet partition reads up to two days again, in place of an hour.

## What is left

- With the rows before out of sight, a keep-alive with no reply counts again. So do flagless flows beyond the 48 longest after a consumer of a topic, which writes no pages.
- A connection whose start no log has is left out where [the roster](roster.md) is not whole.
- Routers' files are read one after another, and not merged by time. So [copies count](bugs/copy_of_forgotten_flow_counts_twice.md) if the files of one time have over 14 million flows.
