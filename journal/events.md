# Events

## The problem

`findings?after=` and the counter told only of new ids. A second host that began to call a listed server, or a scanner that moved on, reached nobody. Nothing said why a finding had ended.

## Ids

The book makes the events as it applies a survey's record. So they are as durable as a batch and the same on every node, with no second log.

| Option | Outcome |
|---|---|
| Give a finding that grows a new id | Not built. It reaches old pollers, but breaks links, and any status that an analyst gave the finding. |
| A counter for events, and one for findings | Not built. `findings?after=` would need a third for growth, and each must jump at a resume. |
| **One counter** | Kept. A finding has the id of its first event, and `findings?after=` goes by the id of its last news. |

So a poller of 0.5.0 hears of growth unchanged, and the jump at a resume, which was tested already, covers events. At an upgrade each current finding gets an `opened` under its own id.
The price is that ids of findings have gaps, and that the history is no longer in the order of ids.

A poller that has fallen behind gets 410. `after=0` cannot, since every new poller sends it. The reply's `forgotten` tells that one.

## What counts as growth

Any label that the last revision lacked. We thought of announcing only a new victim, or a doubling. But the labels that came in between would then be in no event, and a scan that creeps would never be news.
The rate is bounded by that of revisions. Between full surveys a new caller, victim or swept port, or 64 new hosts, is recorded at once, and other growth by quarters. 0.5.0 went by quarters only, so one more caller of a large botnet waited for a full survey.

The root finds the growth, since it has both revisions unpacked, and the record carries it. An event holds the finding as it was, and never changes.

## Within 10 s

| What held a scan up | Fix |
|---|---|
| A quick survey waited 10 s for a deep one | 2 s |
| The start of a deep survey marked the new cells as seen, so with no further batch the scan waited for its end | It does not |
| No survey ran before the first version, and no read was served | Quick ones do, and `/v1/events` needs no version |
| Suspects were lost with a record that failed, or with the attempt | They are put back. An attempt's first survey looks at the open bins, or at all of a share of up to 10 million cells |
| Each attempt began the rests anew. A model that recorded histories saw no survey for 41 s of a rolling restart, and seven scans expire unseen | A quick survey, and a full one if it is cheap, start once the attempt has published. In its repeatable run the worst delay fell from 16.3 s to 1.5 s |
| Rounds waited for a refresh that had to open the gate, and a batch may be admitted during one | They [do not](bugs/scan_waits_for_refresh.md) |

Under a backlog of 250 million entries on three nodes of one thread, 28 scans had their events at most 2.5 s after their acknowledgements, while the latest version was up to 29 s stale.
**Two of them waited 22 and 26 s for the acknowledgement,** behind a refresh. A batch that is not admitted may yet be refused, so we do not survey it.
While lost bins are read back no survey runs, since a source with half of its cells may look like a scanner. That delay was not measured.

## Sites

A private host has a key of its own at each site, which keeps blocks and private servers apart for free. Three rules still mixed sites through a public address.

- A public source's probes at several sites added up to a scattered scan: the four times 25 targets. The 64 hosts must now be at one site, with any public ones.
- Its steady calls at several sites made it a monitor, and ended its beacons. Those are counted by site too.
- One site's visitors to a public server ended another's beacon. Callers are now judged site by site.

The last has a price: a service that is popular elsewhere, and that only one poller at this site uses, is listed there. That is what the customer's own cluster would say, and the other way lets any customer blind all others.
A count for each pair of site and destination could take as much memory as the cells. So a worker only marks the public destinations with callers at a site, and reads the cells of those with a steady one again.
That makes nearly every popular server a suspect, so the root now judges the counts first, and then asks only for the callers that meet the rule.
Whether a host is *busy*, and what share of a public source's fibres a scan makes, are still counted over all sites.
