# The independent check of large tensors and quick recoveries

Recoveries now publish after a probe and not a full refresh, rounds keep sums for the open bins, and memory is priced. Each could give a wrong model that still has exact cells.
A tester that wrote none of it checked [the promises](../docs/guarantees.md) on real processes. The machine was overloaded, so no time was judged. No run lost a row.

## Fit and rows after a failure

A stream of 24 patterns in noise ran at rank 16. Just before each fault came a new pattern, half of one, a late fill, a new hour or a shift of servers. We pinned one of the first versions after the fault, and another 4 s later.
NumPy rebuilt their cells. Its refit was cheap: two sweeps from the version, and a contest with the patterns that we had planted. It had no random starts.

| Factors, nodes | Cells | Faults | Versions | Worst ratio |
|---|---|---|---|---|
| Nonnegative, 3, two runs | 22-31M | 12 kills, pauses, empty and old disks, and restarts of all | 28 | 0.990 |
| Signed, 5 and 3 | 20-31M | 11 such | 26 | 0.993 |
| Nonnegative, 17 | 8-9M | 8, of eight nodes or of all | 18 | 1.000 |
| Signed, 3 | 5-6M | 53 kills, most between the slices of a pattern | 24 | 0.992 |
| Nonnegative, 3, on loop devices | 3-4M | 24 power losses of all | 22 | 1.000 |
| Nonnegative, 3, a window of 20 hours | 7-9M | 38 kills, and components that expire | 28 | 0.996 |

A reported fit was off by 0.0005 at most. In three signed versions 2.4% of the destinations' rows were over 10% off, all of them weak, after 14 or more restarts of all in a minute. Otherwise under 0.5% were.

## The other runs

| Run | Batches; faults | Result |
|---|---|---|
| Soaks 9501 to 9505, on 3, 5 and 9 nodes. Three had thresholds so low that small hours were sealed | 19,287; 61 | Held |
| Two random sequences of faults and operations on sealed hours | 286; 33 | Exact |
| Three rolling upgrades from the real 0.5.0 | 6,623; 51 | The first **failed** `finding_ids_last`: a moving beacon was known by addresses that change. Two held after the fix |
| Findings against `tests/finding_rules.py`, hour by hour through expiry | 40 | **Differed:** erratic fibres hid a moving beacon. Its author fixed that in part, and the rest is a limit |
| Three nodes filled to a cap of 250 MB, with failures | | Peak 243 MB |
| The 184 scripts of old bugs | | As on 0.5.0, but once a lone node refused for good at a peak of 63% of its limit. A later build passed, with 85% and fewer cells |

Most runs were on builds from along the way. On 78412b8b we repeated a large tensor, a soak, a sequence and an upgrade. Audits landed after that. The last soak, the smaller signed run above 20M cells and the window of 20 hours ran on their branch.
Three alarms were the tester's own: the window moves a version after the batch that moves it, `first_seen` outlives the window, and one stream outran its history.

## Changed tests

- `outside_history_is_true` had skipped the records of upgrades. It now allows for a start that falls, and judges them.
- Three had been weakened, and were mended: a batch cut from 320,000 rows to 260,000, an overload of new hosts in place of known cells, and the simulation's dating of an upgraded node.
- Three stay looser. A flush beside rounds may differ by 0.02 while changes wait, and not 0.01. The model log keeps a version 5 s longer. The test of the first version after a failure now has no scans.

## An analyst with only the manual

The console led from an alert's link to the campaign, last week's victims at another site, and a note. In Python the manual's example missed a scanner that had left the window, since it gave `decompose` no `from_`. It does now.
`--from 7d` works on the command line, but `from_="7d"` gets 400. A note belongs to one finding, so a campaign has none.

Not tried: random starts above 20M cells, real logs at that size, faults on more than 17 nodes, and a real control group.
