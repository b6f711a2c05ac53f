# long_fibres_of_flows_stay_whole

**Found by:** a model fixing [long_fibres_are_never_balanced](long_fibres_are_never_balanced.md), of which this is the rest

**Open.** Fibres stay whole in three cases:

- Flows. Findings judge a fibre within one tile. It shows only when one fibre has a good part of a node's cells, which takes tiny bins and almost no other traffic.
- A generic tensor that had a batch before the upgrade to 0.5.0. Its stored tiles have the old positions. Loading the data into a new cluster spreads them.
- A generic tensor whose first batch came before all founders had started and been named as workers. An absent one might have been of 0.4.0.

**Tried, and undone:** the time in the positions of flows. `Founding::choose_atom` and `Founding::flaw` gave flows
`Atom::kSegment`, and `segment_of` divided by 1,024 instead of 16. Findings were not changed. Each case ran once, on three nodes:

| Case | Before | With the change |
| --- | --- | --- |
| The script: nonzeros by node | 60,000, 30,000, 30,000 (max/mean 1.50) | 40,032, 41,008, 38,960 (1.03) |
| One beacon, 12 flows in each of 30,000 bins of a minute: nonzeros | 30,000, 0, 0 | 9,829, 10,040, 10,131 |
| Its first finding, 8 s after the last batch | `beacon` | `port_scan`: "Tried 92 ports of one host" |

**What broke:** The nodes balance, but a caller of one port is reported as a port scan. A wrong answer is worse than the imbalance.
The likely cause is that the surveys take each piece for a fibre, and count a host's fibres as its ports.

**A wrong guess:** The pieces were meant to be 1,024 bins. The last label of a flow is in seconds, so they were about 17 bins of
this beacon, and would part all hourly bins. Coarser pieces were not measured. They would make the fault rarer, but a window of any
length crosses a fixed boundary sooner or later. The tests of findings were not run with the change.

**A full fix still needs:**

- Surveys that join a fibre's pieces across tiles and nodes before they count or judge it. `ScanSurvey::amend` also computes
  positions with `Atom::kFibre`.
- A new atom whose pieces are counted in bins, behind a protocol level. Stored generic tensors depend on segments of 16.
- A migration, for tensors that already have cells.

None of these was tried.

**Test:** Its script in `tests/known_issues/` shows the first case.
