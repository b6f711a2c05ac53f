# k9_piece_counts_twice

**Found by:** the design of `ingest`, and shown by a model testing the clients and connectors.

**How it shows:** The `tail` of a log that was sent counts again when it is sent alone, with exit 0.

**Still open. Today's receipts and cells cannot tell.** Take a log of 1,000 rows, and the same log with its last 100 rows ten minutes later in the same hour.
Sent to a node, the two gave the same producer name and the same receipts, and they have the same cells. The last 100 rows of the first are a piece after
the first, and new flows after the second. So `ingest` must send them in both cases, or refuse them in both. That is all that is shown impossible:
it holds for logs that are already sent, and says nothing of what `ingest` could record.

**Refusing was tried**, as a script around `ingest` on one node: refuse a new log if the cluster already has all its cells, with at least its counts.
It found the tail of each sent log. Then it was given two hours of flows in files of five minutes, none of them a piece:

| Flows | Files refused, of 24 |
|---|---|
| A real host on the internet | 0 |
| Only the real beacon among those | 22 |
| A made-up poller of 50 hosts | 22 |

To stop every regular sender is worse than the bug, so it was not built in. A collector's token may not read cells either.

**More state would tell, for logs sent from then on.** A mark for each row takes 8 bytes of replicated memory a row, more than its cell
([Collectors](../collectors.md)). A producer for every so many rows finds only longer pieces, and uses up the million producers. A file of marks on the sender
helps on that machine only, and ends the promise that `ingest` keeps no state. None was built.

**Left to try:** one marker for each run of a log, such as a producer named by a hash of its last eight entries. A `tail` ends where that run did, so the marker would find it,
at a small cost. It would miss a piece that ends elsewhere, and a pipe would have to be held back to its end. It was not tried.

**Test:** `tests/test_ingest_matching.py`, `test_a_piece_of_a_sent_log_is_not_sent_again_by_itself`. It is expected to fail.
