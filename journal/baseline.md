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
