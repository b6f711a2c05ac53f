# overload_gives_no_429

Found by a model looking into chance failures of the tests: 120 s of flood got no refusal.

- **Reproduced** with 64 senders of 100,000 known cells, on three nodes at rank 32 and 130 MB. In 30 s, 512 batches got 200, 65 timed out at the client, and none got 429. The longest wait was 19 s.
- **Causes.** Only the queue of decoded batches refused. But the memory for reading and decoding bodies fills first, and those lines gave only 503, after 20 s each. A batch that had passed the queue could not be refused at all ([ack_waits_for_refresh](ack_waits_for_refresh.md)).
  With 600 MB or more, batches stood in line all the time, but each for under the 5 s that it was allowed, while versions fell 30 s behind.
- **Fix.** One rule, `StandingLine`, holds for the line before decoding and for the one before the queue. A batch waits up to 5 s. Once a line has stood for 5 s longer than it has been empty, that is 250 ms. A resend must not get 429, so it waits on.
- **After.** The first 429 came after 7.7 s at 600 MB, and after 15.5 s at 8 GB. The nodes still took over 8 million entries a second. Each figure is one run on a busy machine.
- **Cost.** A bulk load with many batches in flight gets more 429s: 11% and 3% of the replies in those runs.
- **What failed.** A plain limit of 5 s mended only the small nodes. At 600 MB its first 429 took 34 s. Demanding that a line had never cleared for 5 s gave none in 120 s: senders choose nodes at random, so probably every line clears now and then.
- **Tests.** `test_overload_is_refused_and_passes` in `tests/memory/test_limits.py`, and `StandingLine`.
