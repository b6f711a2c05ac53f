# findings_pass_memory_limit

Fixed. Found by a model testing upgrades. Twenty thousand growing scans took a node past its memory limit, while `tidecp_needed_memory_bytes` said that it was a quarter full.

- **Cause.** The prices left the ledger out, and its events had fixed limits. In a heap profile of 402 MB, the book took about 95 and the root's survey about 80. The control log and its snapshot took 91, because `compress` returned a string with the capacity of its worst case.
- **Fix.**
  1. Findings, events and cursors are priced at three times their bytes, out of every node's room. The price follows what the ledger holds now. The size of the last snapshot would have been simpler, but a cluster that refuses makes no new one, and could stay full for good.
  2. From level 7, the limits on events, on the detail of ended findings and on the findings of pins fall with the smallest member's room, once that is under 2 GiB. Two events for each finding stay, so that a worm does not push out its own alerts. Events are also trimmed as versions expire, since no survey may follow a lowered limit.
  3. `compress` returns only what it needs.
- **Not scaled.** Listed findings keep their places and their detail, since less of either would be a wrong answer. If they fill the room, batches are refused.
- **Measured,** on three nodes of 400 MB on a busy machine, one run each, without file pages. The three changes were not measured apart.

  | | Batches | Peak | Needed |
  |---|---|---|---|
  | Before | under 40 | 540 MB | 59 MB |
  | After | 100, which ends the original script | 373 MB | 347 MB |
  | After, for longer | 180 | **417 MB** | 378 MB |

  So a long worm can still pass the limit by a little. What the root gathers in a survey has no price, which is the likely cause: see `memory_outside_the_budgets`.
- **Cost.** Small clusters with many findings or cursors refuse sooner, and keep fewer events. Compressing makes one more copy.
- **Tests.** `tests/memory/test_ledger_memory.py`, whose two tests fail without the fix.

## The second fix

Later runs took the node to 441 and 449 MB of 400. Keeping fewer events also broke a promise (FI9), so that is undone.

- **Cause.** In a heap of 487 MB on the root, over 200 were the tallies and messages of `hold_scans`, which counted all 20,000 scans again at once, with every target.
- **Fix.**
  1. It counts 512 at a time.
  2. All but the newest MiB of events lie encoded in blocks (`findings/event_list.h`). Those and the ledger's snapshot are *cold*: they spill unless the heap may still grow by 1 GB. So they have no price, and cannot fill a cluster for good.
  3. The control log gets a snapshot by 4% of the limit at the latest, and writing one no longer holds it five times.
  4. Every large block can spill: see `memory_outside_the_budgets`.
- **Measured.** The script, changed to count file pages too, ran its 160 s with a peak of 386 MB, and kept all 160,561 events. That is one run, before the snapshot's copies were removed.
- **Not chosen.** Compressing the events in memory. Their targets are random, and the snapshot would hold them again.
- **Cost.** A small node needs disk for its events and one more snapshot, and writes snapshots more often. Reading old events decodes them. The formats are unchanged.
- **Tests.** `StateTest.ASmallMemberCostsNoEvents`, `EventList`, and `test_a_worm_and_all_its_events` with `--issues-at-scale`.
