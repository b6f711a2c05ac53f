# resume_and_removal_strand_sender

**Found by:** a model testing restores

**Showed:** A sender was idle while its cluster was resumed in place and a dead member was removed. It got 421 for good.

**Cause:** A resumed cluster that lacked any of the client's machines passed for a copy.

**Fix:** The ledger keeps the addresses of the last 64 members that left, until the cluster moves or is restored. A resumed cluster answers if it has one of the client's machines and has seen the others leave. A copy on retired machines has never seen the later members.

**Not built:** letting the client follow a resume that has most of its machines. That strands it when two nodes shrink to one.

**Test:** `test_idle_senders_go_on_after_a_resume_and_a_removal` in `tests/backup/test_trials.py`
