# A customer's view is built from its own hosts

## The problem

In 0.8.0 a [bound token's](bound-tokens.md) view was the stored finding less what was foreign. Each slip therefore leaked. The worst took 24 rows: `hide` took a server that called itself for the beacon's destination, gave up, and left every customer's callers in. The walk of all routes had looked for known words of another site in one fixed scene, so it saw none of these.

## The view

`view_of` in `serve/finding_view.cc` is the one way from a stored finding to a reply, a filter or a query's cells. It passes a finding whole only if it can prove that all of its traffic has an own host and no foreign one. Otherwise it starts from an empty finding.

| Option | Outcome |
|---|---|
| Check the result of `hide` | Mends one script. Each further field of a finding would be shown by default. |
| Count each customer's part in the surveys | Exact figures, but the table of networks applies at once to all hours, and a token may have any 100 sites. |
| Query the cells for each reply | A list of 1,000 findings would be 1,000 queries. |
| **Build a part from allowed labels** | A new field is absent until someone adds it. The figures of a shared scan stay unknown. |

A host of no site is allowed only where it must have had traffic with an own one. That is clear if it is alone at its end, or if the other end is all own. A distributed scan has each source's share, which says who called whom. Without those it shows only own hosts.

A shared scan keeps the score of the whole. Scored by itself, a customer's three hosts in a sweep of 10,000 would get 0, and no alert.

A shared event's `new` was the stored growth, filtered. That lists only 64 labels, so other sites' growth came through as events with unknown counts. It is now the difference between the views at two events.

## The test

Two clusters get the same rows with north's hosts, and different rows without, all drawn at random. Every route of the router's table must then answer north alike, but for the fields that docs/access.md lists, and may name no address that north's rows lack. On 0.8.0 all three seeds fail at the first page of events. Patterns are held only to the second rule, since which of them are listed depends on all traffic.

## Events of scans

An event of one source's scan kept only a summary of 16 ranges. A customer missed most of its scans, and a filter passed others'.

| Option | Outcome |
|---|---|
| Judge an event by the finding's last revision | Needs no stored change. But an own host that came later makes the earlier event pass in hindsight, so the growth that a poller waits for looks empty and is dropped. |
| Keep the whole finding with the event | Exact, within the 16 MiB that events have for that. A small node has 256 KiB. |
| **Both** | The revision clears a summary's gaps once the whole is gone. Growth is always measured against what the earlier event itself knew, so the worst case is a repeat. |

One node had 2,000 scans of 100 scattered hosts, half of them with three of north's, and a table of 16,000 rows. Each figure is the median of nine requests, in three alternate runs on shared cores.

| Request | 0.8.0 | Now |
|---|---|---|
| North's findings | 1,000 in 62 to 63 ms | 1,000 in 63 to 64 ms |
| North's events | **263** in 28 ms | 1,000 in 66 to 67 ms |
| All events, a page | 27 to 42 ms | 26 to 29 ms |
| `events?site=south` | **1,000 or more**, all wrong | None, in 10 to 13 ms |

## Verdicts

Making a finding `new` when it gains another site's host was the first plan. The ledger cannot read the table of networks, so it would have had to reset a verdict at every new public target of a customer's own scanner. A case now keeps the sites of whoever set its status, and the reader decides: others see that status only while the finding is all those sites'.

A tester then showed that a `false` from before protocol 9, which has no author, still bound others. Judging all such verdicts as a customer's would have reopened every fleet that the operator had dismissed. So one becomes `new` only in a cluster that has bound analysts, when its finding gains a host and is not all of one `@SITE` at either end.

## Shared work

- Tags are found by binary search, and each set of hosts is made under its own lock.
- The tokens for the same sites get a quarter of each kind's threads. Their turn comes before the body is read.
- The shares of the known-good list and of triage are checked as the record is applied.
- A query copies its sets at each step. Leasing the copies from the queries' memory would have refused a tag of a million addresses at a limit of 500 MB, which 0.8.0 answers. So such queries take turns, at the asker and at each owner. Sixteen at once now peak at 233 MB, against 611 to 654.

## Rows between public hosts

The rules judge all public hosts together, and a cell does not say who sent it. So a collector's 200 made-up callers put off another customer's beacon from three bins to eleven.

| Option | Outcome |
|---|---|
| Refuse such rows | One spoofed packet or DHCP broadcast would block a customer's whole log. |
| Store them as unsure, always | A customer's global IPv6 would have no findings in a cluster that has no table. |
| **Store them as unsure where the table gives hosts to other sites** | Only there can they reach another site's rules. |
| Judge each site of the table apart | The full remedy, and not built: about 25 places and their incremental counts go by a key's `@SITE`, and every load of the table would change findings. |

The costs: a receipt's digest is that of the stored rows. A resend gets 409 if its first try was stored with strays and the table has since changed which rows those are.

A customer's own public hosts also counted among the callers of a server, for all sites that only the table defines. [Now](bugs/public_hosts_put_off_a_beacon.md) they do not.

**Still open:** a bound collector has no share of the 1,000,000 ranges of `seq`.
