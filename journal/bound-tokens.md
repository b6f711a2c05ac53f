# Tokens that are bound to sites

## The problem

Every reader saw every customer. One analyst's known-good entry blanked all customers' findings.

## Closed by default

A route answers a bound token only if it is marked `narrowed`. The test takes the list of routes from the node's metrics and their methods from `Allow`, so a new route is walked without anyone adding it, and must answer 403 until the test names it.

The limits are part of the stored token, behind a flag in its role. A book of limits beside the tokens was the first plan, but whatever dropped that book would have left the token unbound.

## Findings

This section is of 0.8.0. [A view is now built from the own hosts](bound-views.md).

Taking another site's hosts out of a reply is not enough, since filters are oracles: `host=10.0.0.5@south` on a shared beacon says whether that host is infected. So a finding is narrowed first, and every filter sees only the rest.

`hide` already recomputes a beacon without some callers, and is used where the finding has all of them. For the rest it was wrong: it drops a scan whose source is hidden, and a distributed scan that has fewer than eight sources left, so a customer would not learn of a scan of its hosts. Those keep their own hosts and lose their figures.

A large finding knows its hosts as ranges with filled gaps, and a gap may hold a whole site. Only listed hosts and the ends of ranges prove that a site is in it. Any host that may be in it makes it shared.

Triage is shared by all who see a finding, and shows its present notes in every version. So it is judged by the newest revision too. The cluster does not remember whether a beacon once had another site's callers, so a note is also left out if its author is bound elsewhere or it has another site's address. A note in words alone can still pass.

A query's `next` is a handle to rows that were summed for someone. Its question's hash now holds the token's sites.

## Cells

A cell from south's private host to north's public one has an end in north, but it is what south's sensor saw behind its NAT. It is left out. One between two public hosts is shown to both, without the other's name.

## Producers

A customer who could write any producer could take another's batch ids, or move its cursors so that rows are skipped or sent twice. Cursors also hold addresses.

| Design | Why not |
|---|---|
| Prefix a bound token's producers with its site | A collector that changes to a bound token finds no cursors, and silently sends all its logs again |
| An owner for each producer | A record and an entry for every log file |
| An owner for each sensor | Chosen. All `ingest`s shared the sensor `log`, so one with a bound token takes `log.SITE`, unless its logs are under `log` |

The sites of each sensor are recorded for every token, so that a collector can go on with a bound token later.

That missed what 0.7.0 had stored, whose sites nobody knows. A second reader found that such a log counted twice under `log.SITE`, and that the first site to send again got all sites' old cursors. A sensor with older batches is now no token's own, and `SENSOR.SITE` cannot be begun beside it. The operator then has to choose a name, and is told to send no old rows.

## Sensors

The same book counts each sensor's entries as its batches are admitted. Asking all nodes for the times in their metrics would have lost them at a restart, just when a silent sensor matters. Records read no clock, so the leader dates the batches with one small record at most every 5 s, whatever the number of sensors and nodes.

## What the new records showed

They shifted the simulation's timing, and seed 80 then met a save that sealed the same bin for ever. That was a fault of the saves, and is fixed there.

## What a second tester found

A model that had written none of this used it on three nodes with TLS.

| Fault | Cause and fix |
|---|---|
| **A query or decomposition with another `site` stopped the node**, and a client's retries would stop the rest. | The 403 was thrown in the query's plan, which runs in a task, and a task passes on only an `Error`. The filters now refuse as they are read. The walk of all routes had tried another site's hosts and tags, but not its name. |
| A sensor that had sent rows of no site, and then north's, was north's with all its cursors. | Rows of no site make no claim. The first claim now counts them. |
| Nine of ten ways to write another site's address in a note passed, such as `src:203.0.113.1` or an arrow. | Notes were split at a list of marks. An address is now sought after any mark. |
| A known-good entry showed south's author and reason after the table had given its host to north. | They follow the rule for notes. |

Two stayed open at first:

- No collector from before 0.8.0 can keep its cursors with a bound token. The operator should be able to say whose an old sensor is.
- A bound token's known-good entry also hid its hosts' scans of another site from that site. [Entries now keep their sites](known-good.md#entries-of-some-sites).

Of 52 ways in which people and spreadsheets save the table, none was misread. Eight were refused with their line, among them a title above the header. `South` and `south` are two sites, with no warning.

## What stands in the way

A bound token still learns totals: the numbers of cells and batches, the gaps between event ids, and a shared scan's score and hours.
