# Evidence in place of thresholds

## The problem

Tried as an attacker would, the rules of 0.5.0 were easy to slip past. Three visitors hid a beacon. One that moved among addresses was found in 2 of 30 tries, and one that called every few hours never.
A scan of the web's ports and a scan that sources divide had no rule. The order was poor too: in one public log 163 of 218 beacons were two resolvers' DNS.

## A beacon's evidence

The measure is a likelihood ratio in bits: the counts' own variance against that of ordinary use, and the same for the gaps between bins. Each doubling of a destination's strangers calls for five more bits, up to 24.
What was steady before still is, so a beacon to a lonely host is listed as early as it was.

| Choice | Why |
|---|---|
| Ordinary use is Poisson with a mean that swings by a quarter | Against plain Poisson, the real capture's poller of 228 flows an hour would have next to no evidence |
| A variance below 0.25 proves nothing more | Otherwise one flow in each hour of a day would have 26 bits, and any light client of a service would be a beacon |
| Bins without flows do not count against it | Laptops sleep |

## Moving beacons

The fibres of one source and port to lonely hosts are candidates, and some subset has a steady sum. The hard part is the subset. A prototype planted beacons of 2 to 8 addresses among erratic lonely fibres.
Each figure is the recovered ones of 120, over three ways of moving.

| Search | No other fibre | 2 | 5 | 10 |
|---|---|---|---|---|
| Drop the least helpful while that helps | 120 | 97 | 68 | 58 |
| The same, and add back | 120 | 110 | 89 | 67 |
| Drop the most erratic down to one, and take the best on the way | 120 | 98 | 77 | 66 |
| **That, and then single changes** | 120 | 111 | 100 | 84 |

I built the first, and it failed its own test. Two more mistakes were found by a fault test of upgrades, whose traffic is random:

- Nine of two dozen erratic fibres had a sum within 2% for six bins. A choice must pay for itself, so the bar now rises by the logarithm of the number of such subsets.
- The beacon was known by its lowest address, and so would lose its id and triage as it moved. It is now known by its source and port.

A comparison with the brute force found a third, in four seeds of four. A worker sends candidates only if they look like a timer there, among hosts that the root will rule out. I guessed twice that this test was too strict, and loosening it changed nothing.
The fault was the search: a few heavy erratic fibres keep the ratio of variance to mean whichever is dropped, so the beacon's own went first. A second path now drops by variance alone. One difference is left in those four seeds: two polls are listed apart that the brute force joins.

## Distributed scans

Clients of a pool and scanners of a network both have many sources and many hosts. They differ in overlap: scanners divide the work. Each small source says in which targets it has a share, and the root unites the shares of a target that has eight.
A share must be a real part of what its source does. Otherwise every large source has eight hosts in every /16.

## Order

| Try | The known beacon of the 72-hour capture, among 211 findings |
|---|---|
| Multiply the score by weights for age and crowding | Not in the top ten, even of beacons |
| Multiply the odds for age, but the score for the flock's size | 41st |
| **Multiply the odds for both** | 4th, and the first beacon |

Long evidence can then outweigh age, while a day's cannot. **These weights were tuned on that capture,** so its place is no evidence of accuracy.

The history is asked about one reference day, not about all of it. A search of a month for each finding would read the month, and an attack of three days would be its own precedent.
One old cell is no precedent either, since a host may have used a server long before it scanned it.

## Accuracy

`bench/hunt_accuracy.py`, once each, with 400,000 entries an hour on three nodes. The rules were tuned on seeds 1 and 2, where each run missed one slow beacon of 60 attacks.

| Seeds | Listed | Harmless in a top ten |
|---|---|---|
| 501 to 503, with two days of history | 192 of 192 | None, in any kind |
| 504 to 506, with none | 191 of 192 | No beacon or distributed scan, 3 port scans and 4 host scans |

Those seven are daily audits, inventories and a crawler. Their cells are a scan's, so only the history tells them apart.

The scenario and the rules have one author, so this shows that the rules do what they were meant to, and little about attacks that nobody thought of. The harmless are ranked low, and not hidden:
each list of beacons has about 235 of them, 160 from the generator's two resolvers, which are exact timers. A real resolver's rough fibres are dropped. The two public logs that showed the poor order were not at hand, so only generated likenesses were tried.

## The rules in 0.6.0

### Rules

A *fibre* is the cells of one source, destination and port. A *block* is 256 addresses, such as a /24.
The thresholds are in `src/findings/policy.h`, and `tests/finding_rules.py` has the rules as a short program.

- A fibre *keeps a pace* if at least 3 bins, and three quarters of those with flows, are within 25% of its median, plus one flow if that is 4 or more. A low last bin is not judged.
- It is *steady* if it also has 24 flows, or 12 bins that skip at most one at a time, or 5 bins at even distances.
- Its *evidence* is how much likelier a timer makes its counts and gaps than ordinary use does, in bits. Twelve flows in every bin give 2.5 bits a bin.
- It is a *probe* if it averages at most 8 flows a bin, unless it polls a monitoring port, such as SNMP's, 4 times a bin for 12 bins.
- A host is *busy* once about seven sources on one node call it.

| Kind | Rule |
|---|---|
| `port_scan` | A source tries 64 ports of one host, or 32 in one bin, or 20 that are a tenth of its fibres. Not if 95% are 32768 or above, as replies are. Ports in far heavier use are left out. |
| `host_scan` | A source probes one port of 64 hosts in one block. |
| `host_scan`, scattered | Or of any 64 hosts, if those make three quarters of its fibres, four fifths have one bin only, and at most half are busy. Not on port 53 or 123. On 80 and 443 it takes 1,024 hosts, nine tenths with one bin, a quarter busy at most, and up to 2 flows each. |
| `distributed_scan` | 8 sources probe 128 targets between them, each at most 4 times on average. Those are ports of one host below 32768, of which each source tries 4. Or they are one port of a /16, where each tries 8 hosts, or of a /8, with 16. A source's probes are mostly in one bin each, and no small part of what it does. |
| `beacon` | A fibre is steady, and its destination has at most 2 that are not, plus one for every four that are. One more calls for 5 bits, and each doubling for 5 more, up to 24. Not if its source has 8 such fibres to one host or one port of a block, or 64 on a port other than those four, or if a scan counts it. A source with 16 on port 53 or 123 needs 24 bits. |
| `beacon`, moving | The sum of a source's fibres to 2 to 12 hosts on one port is steady for 6 bins, with 8 bits, or more if there were many to choose from. Each of those hosts has at most 3 other fibres. |

[Sites](../docs/api.md#sites) are judged apart: traffic at one counts neither for nor against a finding at another. A public destination's beacon lists the callers of all sites that meet the rule.

### Order

A scan's score follows its number of targets: 0.8 for a thousand. A beacon's follows its evidence, up to 0.87. It is lower for a large flock, and for a source with many beacons on one port.

What is not new comes last. With a [history](../docs/retention.md), each finding is looked up in the day that begins eight days back, or in the first third of a shorter history. If it is there, it has `seen_before`.
A beacon that began with the stored data also scores less than one that began later.

### When they appear

A *survey* counts the cells where they are stored. Its events come at once, and the next version lists its findings.

| Survey | Finds | When |
|---|---|---|
| Quick | Scans of 20 ports in a bin, or of 64 hosts, by sources with under a million cells | Every 2 s, or a second for each 100 nodes |
| Beacons | New beacons of 5 flows a bin, to destinations that few call | As a bin begins, and four times between full surveys |
| Full | Everything, and exact counts | When batches pause. Otherwise after 2 s for each million cells, up to 15 minutes. That grows to 47 at 1.4 billion cells a node, and to 17 on 1,000 nodes. |

So a scan has its event within 10 s of its batch's acknowledgement. A [backlog](../docs/operations.md#loading-a-backlog) puts off the other two surveys, and a recovery all three.
After a small batch, a full survey reads only that batch's sources. `tidecp findings` waits up to 10 s for one, and says so if none came.
Activity in later bins only, or after a silence as long as the window, is a new finding.

### Accuracy

`python3 bench/hunt_accuracy.py` sends the [scenario](../docs/benchmark.md#the-generator) `hunt` to three nodes with a window of 24 hours. Each row is one run.

| Data | Listed | Order |
|---|---|---|
| Three seeds, with two days of history | 192 of 192 attacks | Nothing harmless in any kind's top ten |
| `--days 1 --seeds 504 505 506` | 191 of 192 | Daily audits and a crawler are 3 of the top ten port scans, and 4 of the host scans |
| `--captures`: one host's 72 hours | Its known beacon | The first beacon. Among all findings 4th, or 21st with a day's window, or 49th once the history has it |
| Three hosts' logs, all retained | Both known scanners | The first two port scans |

On a busy machine with 300 million cells, `tidecp findings` waited 4 to 8 s for the survey of a small batch. With 100,000 findings, a page takes 5 to 13 ms, and each takes 400 bytes on every node ([the run](many-findings.md)).

### Limits

- A version lists 125,000 findings. When more are found, kinds and sites get equal room, and each keeps its best. About 30,000 that have ended are remembered.
- During an upgrade from 0.5.0 the list has 4,096 places, no distributed scans and no `seen_before`.
- **Hourly bins hide a beacon's period.** One to a popular destination needs 11 bins of twelve flows, or 48 if its counts are rough. It is not listed if over 1,024 hosts poll there.
- **A fleet of agents has the same cells as a botnet,** and is listed. Mark its server as known good, and likewise a monitor that polls a block.
- A source with over 8,192 fibres is not tried for a moving beacon or a distributed scan. Many erratic calls to quiet hosts on its port can hide the former. Five or more hosts that move together are found only if each address is steady by itself.
- A very large source is spread over many nodes, and a small scan can then be lost among its other traffic. A port scan counts up to 65,536 victims.
- A survey gathers up to 500,000 callers and 4 million targets of distributed scans, and counts the rest as `unlisted`. A node that is short of memory may leave out some of such a scan's sources.
- Filters know 131,072 ranges of a finding's addresses, and 16,384 of a beacon's callers. Large findings share 64 MiB, and those that get none keep 20 labels and 16 ranges. A rough filter may match too much, but misses nothing.

## Order with no history

A default cluster has no history, and the look-up read only that. So a nightly audit stayed at the top for ever, even with a month of its runs in the window.

| Option | Outcome |
|---|---|
| Search the window's first day as the history is searched | Not built. A scan of that day would be its own precedent, and a window of one day has no earlier one |
| Demote what recurs at one time of day | Not built. It would also demote a scanner that takes a new victim each night |
| **Two passes in the window, 20 hours apart, that each have three quarters of the targets** | Kept. The counts by bin were already there |
| **The book's earlier finding of that source, if the targets agree** | Kept, for a window with no history. A new victim, port or network, or 16 times the width, makes it new again |

The second is rough, since a finding's last revision has lost most of its labels to expiry. A scattered scan that comes back to other strangers on the same port counts as a routine.

The first run with all hours retained showed another fault: five of the top ten beacons were agents. Their evidence grew with every bin, and after three days it outweighed the penalty for age. A score now counts 48 bins at most.
**That has a price on the one real beacon that we know.** With all 72 hours retained it fell from 4th of all findings to 20th, and from the first beacon to the second. The routines alone moved no known answer of either capture.
To raise new beacons instead would have put three bins of chance above scans of hundreds of ports.

`bench/hunt_accuracy.py --seeds 511 512 513 --rate 100M`, three days, once each. The rules were set on seed 1.

| `--keep` | Listed | Harmless in a top ten |
|---|---|---|
| `all` | 573 of 576 | None |
| `day` | 191 of 192 | None |

On a cluster's first day nothing has changed: an audit's cells are an attack's, and three or four of the top ten are harmless.
With three days retained, about 900 light clients of services are listed as beacons. Those that I looked at scored below 0.5. They keep a pace of 2 to 4 flows for 48 bins by chance. That rule should ask for more as the window grows.

## A birth that no version listed

Two fault tests failed on a busy machine with a finding whose `born` version did not list it. While the gate is closed, several surveys can end before the next version. A doubtful beacon can so open and end in one version, and later come back with its old id and birth.
A reader that polled with `since` would never have seen it. To set `born` anew would change how records are applied, which must stay the same as in 0.5.0 during an upgrade. So the root now opens it as a new finding.
The runs left no record, so the cause comes from their messages and from a unit test that repeats it.
