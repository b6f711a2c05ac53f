# The code against the manuals of what it uses

## What did not match

- **jemalloc.** Its manual says that `background_thread:true` among the settings may crash or deadlock the first allocation, and names
  `mallctl` as the reliable way. We never saw it happen. The thread is now started by `mallctl`, just before `main`.
- **`TCP_INFO`.** We subtracted `tcpi_dsack_dups` from the resent packets. The kernel's `tcp_dsack_seen` counts every duplicate that the
  peer reports, even one that the network made. So a network that had duplicated packets built up a credit, which hid as many later
  losses. A duplicate now cancels only a packet that was already resent. This comes from the kernel's source, and is tested on made-up counts.
- **Zeek's JSON** leaves an unset field out, or writes `null`, where its tables write `-`. With `--column count=orig_bytes` each such row
  was reported as broken. Taking any missing count for zero would have hidden a mistyped name, so that holds only for the three fields
  that Zeek sets together.

OpenSSL, the socket options, niceness, Highway, ISA-L, gf-complete, Beast and nfdump matched. `tidecp export` renames its files without
a sync. That keeps its promise about a failed export, and it makes none about a power loss.

## Results that depended on timing

The simulation runs one thread, so it could not see these. With three threads, the same batches gave another summary from run to run.
`Cells::visit` gave blocks to whichever thread came first, and a round sums by slot. Blocks are now dealt to slots in turn.
The draw of seeds also listed cells in the order in which threads arrived. The new test did not catch that one: it was found by reading.

## What we looked for and did not find

- Sweeps and dense products matched the naive sums, repeated bit for bit, and were clean under the thread, address and undefined-behaviour
  sanitizers: 12 ranks from 1 to 255, 3 to 5 modes, 5 instruction sets, 8 threads, up to 330,000 entries.
- Junctions summed and shared correctly on 10 simulated teams of 41 to 1,024, most with a short last row.
- Members with unlike processors might round differently and fall out of step. Four nodes, held to AVX-512, AVX2, SSE4 and SSSE3, ran
  23 refreshes with no warning, passed the benchmark's checks, and reached 0.999 of a refit's fit.
