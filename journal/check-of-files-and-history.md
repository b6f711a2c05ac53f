# The independent check of files, history, backups and queries

Someone who wrote none of that code extended `tests/promises`, and ran it on real processes. The machine was overloaded, so no time was judged.

| Run | Batches; faults | Result |
|---|---|---|
| 11 soaks on 3, 5 and 9 nodes, with TLS, power losses and `resume`. One had 28.5M cells | 34,372; 108 | Held |
| A soak with sealed files | 1,478; 11 | **Failed:** wide queries [timed out](queries.md#a-client-that-hangs-up). The 308 that were judged were exact |
| 8 random sequences of rot, empty and full disks, resizes and restores | 990; 99 | Exact |
| Two rolling upgrades from 0.5.0 | 5,374; 31 | The two finds below |
| Kafka, `forward` and a restore | 57,880 rows; 22 | Exact |

- **After the history was lengthened, queries answered for hours that had expired as if they were whole.** Every cluster that upgraded and added `--history-hours` would have said for a month that nobody called a host last week.
  A version now has `complete_from`, and a query that reads before it says so.
- **The two releases gave different documents for one version,** since new keys had been added. The recorder was first made to drop those keys, which hid the fault from the tests, and that was undone. The list of findings had the same fault
  with its triage. `tidecp_previous` is built from today's code and cannot show either, so run the upgrade tests with the real release as well.

Not tried: kills or nonnegative factors above 20M cells, outages of an hour, and more than nine nodes.
