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
