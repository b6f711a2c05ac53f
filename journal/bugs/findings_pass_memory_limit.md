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
- **Tests.** `tests/test_ledger_memory.py`, whose two tests fail without the fix, and `StateTest.TheSmallestMemberBoundsTheEvents`.

**Still open.** A later run of the script, on a busy machine, took the node to 441 MB of 400. `tests/known_issues/findings/findings_pass_memory_limit.py` is expected to fail.
