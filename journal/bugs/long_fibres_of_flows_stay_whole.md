# long_fibres_of_flows_stay_whole

**Found by:** a model fixing [long_fibres_are_never_balanced](long_fibres_are_never_balanced.md), of which this is the rest

**Open.** Fibres stay whole in three cases:

- Flows. Findings judge a fibre within one tile. It shows only when one fibre has a good part of a node's cells, which takes tiny bins and almost no other traffic.
- A generic tensor that had a batch before the upgrade to 0.5.0. Its stored tiles have the old positions. Loading the data into a new cluster spreads them.
- A generic tensor whose first batch came before all founders had started and been named as workers. An absent one might have been of 0.4.0.

Neither a migration nor a survey of split fibres was tried. A probe let `choose_atom` give flows `kSegment` too. Its nodes did not start, as the ledger has an invariant against that. So it measured nothing, and is no real attempt.

**Test:** Its script in `tests/known_issues/` shows the first case.
