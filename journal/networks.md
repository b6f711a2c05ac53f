# The table of networks

## The problem

Hosts were bare addresses, and in a trial as a provider 224 of 241 findings were outside noise that no filter could set aside. The table had to hold a million prefixes, be as durable as a batch, and add at most a tenth to a read.

## Where it is stored

A million rows are 32 MB of CSV. In the ledger they would be in every snapshot, in each catch-up of a node, and in one record that the leader sends to 1,000 nodes. That was rejected without a trial.

The table is one coded object, as a sealed hour is, and the ledger has its extent and checksum. Repair, the scrub, backups and the freeing of the old table came with `name_objects`. The object is the canonical CSV, compressed, so one parser reads both the operator's file and the stored one. Each node reads it as soon as the record is applied. Reading it only on demand would spare nodes without readers, but the first request would wait, and the memory would be priced before it was used.

On two busy cores, a million rows were stored in 1.1 to 1.6 s, and were usable 0.6 to 0.8 s later. A node's memory rose from 49 to 92 MiB.

## What a row means

- "The longest match gives the name and the site", taken literally, lets a threat list's /32 take a host out of its customer's site, and so out of that customer's sight. A match that has no site or name is passed over.
- Customers reuse 10/8, and a provider's spreadsheet lists it once for each. Refusing that would force `@SITE` into the file. Such rows now match only hosts with that `@SITE`.
- An empty body is refused, since `curl feed | curl -T -` would empty the table whenever the feed is down.

## The look-up

Entries of 32 bytes lie in the order of their addresses, each with the place of the one that holds it. A look-up is a binary search within a /16 of IPv4, and then a walk up. A neighbour of the last host needs no search.

Ingest never reads the table, unless its token is bound to sites. Two runs of six turns gave it ratios of 0.98 to 1.10 with a table, but those loads were too small to show more than the search's own scatter. Replies about the model do not either, so they stay the same bytes for a version. The commands and the console ask `POST /v1/hosts` for the hosts that they show, which needed no change to any page. Only findings and events carry names, since an alert has nobody to ask.

`bench/networks.py` compares the processor time of three nodes that take turns. The figures are medians of 60 ratios to the node with no table, for a page of 100 sweeps with 21 hosts each, all of which have names.

| Design | Cost |
|---|---|
| Every shown host named, in a JSON object | 1.55 (medians of five runs on one node) |
| The same, written as text | 1.40 |
| The first three hosts of each end, as text | 1.13 |
| The same, with their entries prefetched while the rest of the finding is written | 1.10 (200 ratios) |

The first guess was that the look-ups and the object's hashing were the cost. The profile showed the bytes: the reply grew from 85 to 157 kB, and copies and page faults grew with it. So a finding names only the hosts that a summary shows.

That is at the limit, and not under it: a page of such events cost 1.11. With a table that names an eighth of the networks, the two pages cost 1.08 and 1.05. One finding, the components and one host cost 0.98 to 1.03, which is the noise of that busy machine. About half of what is left is the names' own bytes.

## Filters

A filter is a set of key ranges, which a finding's packed form is tested against without unpacking. A set is made by one walk over the table, and kept until the table or the sites change.

A query by "either end" could have been two boxes, or a test of each cell. Both decode every cell, and search a million ranges twice for each. It runs instead as two disjoint passes, from the set and into the set from elsewhere, each with the scans' ordinary tests of labels and blocks.

## What stands in the way

A query sends its ranges to every worker, about 15 MB for a tag of a million networks, so it is refused above about 130 nodes. Each worker has the table, so the query could name the tag and the table's checksum instead.

`min_score` for events goes by the score at the event. A beacon's score rises with its age and makes no event, so a webhook with a high least score misses it. Alertmanager gets it from the list of findings.
