# overload_gives_no_429

Found by a model looking into chance failures of the tests: 120 s of flood got no refusal.

- **Reproduced** with 64 senders of 100,000 known cells, on three nodes at rank 32 and 130 MB. In 30 s, 512 batches got 200, 65 timed out at the client, and none got 429. The longest wait was 19 s.
- **Causes.** Only the queue of decoded batches refused. But the memory for reading and decoding bodies fills first, and those lines gave only 503, after 20 s each. A batch that had passed the queue could not be refused at all ([ack_waits_for_refresh](ack_waits_for_refresh.md)).
- **Fix.** A batch that has waited 5 s in all to be read and decoded gets 429. A resend must not, so it waits on.
- **After.** The same flood got its first 429 after 1.3 s, and 56 in all. None timed out, and the longest wait was 8.5 s.
- **Not changed.** With 8 GB a node, the cluster stored that flood at 7 million entries a second, and answered each batch within 4.4 s. That is a bulk load, whose versions lag by design. It is refused only once a round or a refresh keeps batches waiting.
- **Test.** `test_overload_is_refused_and_passes` in `tests/test_limits.py`, at 130 MB.
