# backfilled_netflow_counts_connections_twice

**Found by:** a model testing the clients.

**How it showed:** Six hourly exports of nfdump were sent one by one, the newest first. 20 connections that lasted through them counted as 120, with exit 0.

**Cause:** Each log passed for a feed's first. [The earlier fix](backfill_counts_sessions_twice.md) shelved only a firewall's events.

**Fix:** A feed's first half hour also shelves up to 32,768 TCP connections that count midway. An earlier log leaves out an unclosed record between the same ports in the day before.

**Cost:** Such a connection counts in the later log's hour. A log with TCP flags makes two more look-ups for each day.

**Still open:** Parallel runs look before the others have shelved. And a UDP record does not show that it is a further one (`DISABLED_UdpFlowsCountOnceIfTheNewestLogComesFirst`). No fix was tried for either.

**Test:** `FlowsCountOnceIfTheNewestLogComesFirst` in `src/tools/ingest/series_test.cc`.

**Two more cases,** seen by a model running a tester's random feeds, and not traced. Lasting UDP flows counted twice after a log that 0.6.0 had sent alone (11 of 600), and across a missing file (2 to 4 of 600). Neither has a test of its own.

**Fixed in 0.8.0.** A record that may go on from an unseen log is one of the [unsure rows](../unsure-rows.md), in a feed's first log too. `test_a_parallel_backfill_counts_each_tunnel_once` shows it.
