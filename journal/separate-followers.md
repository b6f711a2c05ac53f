# Separate followers

## The problem

Two routers on one path each have a log, and each log has its own follower. Every flow counted twice, for ever. [Turns](bugs/copies_in_separate_runs_count_twice.md) do not help, since followers never end.

## Options

| Option | Why, or why not |
|---|---|
| Claim each flow in the cluster before it counts | Exact. But a cursor holds about 90 flows, and claims need one order, so that is 90 flows for each admission, for all followers together |
| Any follower doubts all rows while another runs | Routers of different networks would lose their findings |
| Leave a follower's roster open-ended | It matches only logs that begin alike. A killed follower's roster would put its own successor in doubt for ever |
| **Exchange samples, and let one observer yield** | Chosen, and the only one built |

Each follower keeps the 28 lowest keys of its last 330 s in a cursor. It writes that and then reads the others', before it sends the rows, so of two that list a flow at least one sees the other. A flow that another has listed as counted is unsure. It is not left out, since the other may never store it. After eight such flows the observer yields, and all its rows are unsure until half an hour after the last. One would not do, since broadcasts are alike in any two networks. If both have yielded, the lower observer counts again.

## Results

Two followers and one node, 40 s of calls, once each.

| Calls a second | Both routers see | The second's lag | Connections | Count | Unsure |
|---|---|---|---|---|---|
| 200, before this change | All | 0 | 8,000 | 16,000 | 0 |
| 200 | All | 0 | 8,000 | 8,000 | 8,000 |
| 200 | All | 10 s | 8,000 | 8,227 | 7,663 |
| 200 | All, after the first 10 s | 0 | 8,000 | 9,055 | 4,945 |
| 200 | A fifth | 10 s | 8,000 | 5,941 | 3,714 |
| 200 | None | 0 | 8,000 | 8,000 | 0 |
| 1 | All | 3 s | 40 | 41 | 38 |

The fourth row was 12,098 until a follower also compared the flows that it had already counted.

## Cost and limits

- The fifth row is the price: what only the second router sees on the same interfaces is unsure, and findings skip it. `ingest` says so, and one run for both logs is exact.
- A busy follower of rows that name their router sends one more empty batch and two listings each 5 s. A quiet one does so for each pass with new flows, or only lists if it is alone.
- Until eight shared flows are in the samples, the others count twice. So does a backlog that is older than the other's sample. `test_busy_followers_count_their_first_shared_flow_once` is expected to fail. Pipes take no part.
- A model that tested this restarted one follower of two routers' logs, which then yielded to its own old sample. Samples that have not changed since a run began are now ignored (`test_a_restarted_follower_does_not_yield_to_its_own_old_sample`). The table above is from before that.
