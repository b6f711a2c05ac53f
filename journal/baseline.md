# The baseline

The tag `baseline` is 78933f4. Later speed is measured against it.

Three runs of `tidecp bench` with its defaults: three nodes, 10M entries preloaded, then 500k entries/s for 30 s, with
20 readers. The nodes and the load shared 8 cores of a 32-core AMD EPYC virtual machine (`taskset -c 10-17`), while
other benchmarks ran on the rest. All checks passed.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Preload, entries/s | 589,000 | 691,000 | 694,000 |
| Freshness: p50, s | 0.42 | 0.22 | 0.28 |
| p99, s | 6.19 | 6.76 | 8.86 |
| worst, s | 6.49 | 7.06 | 9.28 |
| Refusals | 42 | 60 | 97 |
| Entries a second for each busy core | 81,400 | 90,800 | 76,100 |
| Share of processor time in the background | 64% | 62% | 64% |
| Bytes a nonzero: cells | 11.4 | 11.5 | 11.5 |
| disk | 15.2 | 17.7 | 15.7 |
| Readers' p99, ms | 24 | 24 | 22 |

On five separate machines of one core each, with TLS, the tagged commit ran once:
`tidecp bench --url URL --preload 10M --entries 20M --rate 100k --seconds 20`. It preloaded at 75,000 entries/s, and then
gave a freshness of 0.27 s (p50) and 0.97 s (p99), at 69,900 entries a second for each busy core. All checks passed.

[The figures of 0.3.0](figures-of-0.3.0.md#against-baseline) have the ratios to these.

## What the benchmark of 0.6.0 measures

### Figures

| Line | Meaning |
|---|---|
| load | Entries, over the time from the first being due until the last was seen published |
| freshness | For each batch, from when it was due until a version that covers it was read through a node other than the one that acknowledged it. Refusals, retries and waiting for a free connection all count. Four watchers poll every 20 ms. With rate 0, a batch is due when it is first sent. The JSON also has the worst of every 10 s |
| cpu | Entries for each second of the nodes' processor time. The background share is refreshes and checkpoints |
| rounds | The mean time of a round, and the bytes that all nodes send for one |
| expiry | The bins that expired during the load, and how long after it the last one did |
| traffic | All bytes between nodes, the log and refreshes included |
| balance | The busiest live node over the mean, for stored nonzeros, for the entries of the whole load, and for the processor time of background work, which is mostly refreshes and surveys. That one also counts any difference in the machines' speed. Then the same for single rounds, weighted by their size: the mean, the 99th percentile, and the mean that dealing each entry at random would give |
| a nonzero | Bytes over all live nodes for each stored nonzero |
| readers | From when a request was due until it was answered, by any node. A request that is slow or being retried does not delay the next |

The nodes' figures are differences between two readings of `/v1/cluster`, 1.5 s after the preload and
1.5 s after the load and its expiry.

If every check passed, the text ends with one figure a line, for patterns such as `entries_per_core_second ([0-9]+)`:

| Name | Meaning |
|---|---|
| `entries_per_core_second` | As under cpu. Read it with the next: a cluster that falls behind makes fewer and larger rounds, which raises it |
| `freshness_p99_seconds` | As under freshness |
| `peak_memory_bytes_per_nonzero` | The sum of each node's highest resident memory since it started, the preload included. The page cache is not counted |
| `timed_peak_memory_bytes_per_nonzero`, `peak_disk_bytes_per_nonzero` | The most that all nodes held at once during the timed load, read twice a second |
| `peer_bytes_per_entry` | As under traffic |

The nonzeros are those at the end, which after whole hours of the steady state is their mean.

### Checks

- Every batch is covered by the version that its acknowledgement named, and coverage never shrinks.
- `latest` never goes backward for any of the clients, and a version's document is the same from every node.
- The last version covers just the batches that were sent. Its cell count is exactly that of the stream from its
  `window_start` on. Its cell digest has grown by that of the entries sent, less that of the expired bins, which are generated again.
- Bins expire when they should, and no sooner.
- Two nodes export the same bytes for every factor, and a third gives the same values for 200 hosts' rows.
- The fit that it claims is within 0.005 of the fit recomputed from the exported factors and the
  regenerated stream.

Past 30M entries the fit is estimated from a random sample of cells with about 30M entries, each cell with its whole count.
The model's norm stays exact. The report gives the standard error, and the check allows three of those more, up to 0.002.
The audit holds all factors in memory, and the largest twice more while it compares them.
