# What the fixes since 0.6.0 cost

Each comparison ran 64f563a4 and the candidate in turn, three times each, on an otherwise idle machine with 32 cores. The command was `tidecp bench --nodes N --seed S --preload 10M --rate 1M --seconds T`. Nothing was tuned on these seeds.

| Candidate | N, S, T | Thousands of flows a core-second, before | After | p99 in seconds, before | After |
|---|---|---|---|---|---|
| 875b0980 | 1, 738291, 28 | 151 to 175 | 149 to 159 | 2.2 to 4.4 | 3.5 to 4.4 |
| f4edde9f | 1, 551907, 25 | 155, 140, 151 | 146, 100, 153 | 4.4, 5.2, 5.6 | 8.5, 15.8, 5.2 |
| f4edde9f | 9, 551907, 25 | 73, 72, 83 | 62, 40, 55 | 1.7, 2.3, 1.4 | 4.1, 19.3, 7.8 |
| 483d7a2e | 1, 904417, 25 | 144, 137, 145 | 108, 111, 109 | 4.6, 5.4, 8.5 | 17.7, 17.2, 21.7 |
| 483d7a2e | 9, 904417, 25 | 79, 76, 60 | 61, 53, 55 | 2.0, 2.7, 3.7 | 7.5, 7.8, 8.4 |
| 4384ac75, with the nodes of 0.7.0 | 1, 615283, 25 | 156, 156, 148 | 104, 118, 94 | 7.2, 6.9, 8.3 | 18.3, 23.0, 35.2 |
| The same | 9, 615283, 25 | 76, 66, 71 | 49, 62, 63 | 2.3, 4.4, 5.5 | 19.2, 9.1, 7.1 |

With 4384ac75 the median of p50 went from 1.7 to 12.5 s on one node, and from 0.9 to 3.4 s on nine. One node refused 922 to 1,307 requests a run, and nine up to 733, where 0.6.0 refused none. All audits passed. That machine's host was busy, so the sizes are rough.

On one node f4edde9f also raised the median of p50 from 0.7 s to 4.6 s. Its second run on nine nodes had refusals, and reached 601,000 flows a second. All twelve audits of those runs passed.

With 483d7a2e the median of p50 went from 1.2 to 8.3 s on one node, and from 0.8 to 3.9 s on nine. One node refused 1,146 to 1,269 requests a run, and nine up to 400, where 0.6.0 refused none.

The cause was not traced at first. Background work rose from 64 to 71% of the processor time to 73 to 80% in five of six runs. That points to [inventories](inventory.md), which a replay showed to make looks 3.7 times as dear.

`test_batch_traffic.py` twice waited over 120 s for the first version of 2.5 million entries, at a load average over 130. It passed in 64 s at about 60. `./dev test` now runs that file after the C++ tests, with its limits unchanged.

## The trace

These are single runs of `tidecp bench` with seed 551907, side by side on a busy machine, with debug logs and profiles.

- Inventories were the one large new item in the profile. They took a look from 0.3 s to about 1 s, and were 23% of the main thread's time in full refreshes. No refit from nothing ran. Solving the hosts after refreshes took as long in all as in 0.6.0.
- The benchmark has two states. Once a stall has left a backlog that counts as a load, each version needs a full refresh, during which the next backlog grows. On the busy machine 0.6.0 fell into that state too, with a p50 of 6.7 s against 10.1 s. So a small cost can probably make a large difference.
- The first version of 2.5 million entries on eight nodes took 33.5 s, and 37.6 s on 0.6.0, at a load average of up to 100. About half was random contests, which both have.

Since then [inventories take 40% less](bugs/inventories_hold_up_a_steady_stream.md#sketches). That has not been timed on a quiet machine. [More looks beside a full refresh](bugs/K13.md#looks-beside-a-full-refresh) made things worse, and were undone.
