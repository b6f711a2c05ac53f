# k9_piece_counts_twice

**Found by:** the design of `ingest`, and shown by a model testing the clients and connectors.

**How it shows:** The `tail` of a log that was sent counts again when it is sent alone, with exit 0.

**Open in 0.5.0. Today's receipts and cells cannot tell.** Take a log of 1,000 rows, and the same log with its last 100 rows ten minutes later in the same hour.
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

**A marker of each run's end was built, and failed.** When a run had sent a log to its end, it sent an empty batch from a producer that was named by hashes of the last 8, 16 and so on up to 1,024
entries. A new log was read ahead by 16,384 entries, or a pipe for a second. It was refused if it reached such an end, with every hash that its length allowed agreeing. On one node:

| Case | Without the marker | With it |
|---|---|---|
| The last 100 or 10 rows of a sent log of 1,000 | Count twice | Refused |
| An export that overlaps its end | The overlap counts twice | Refused |
| Its last 5 rows, or rows 401 to 600 | Count twice | Count twice |
| 24 exports of five minutes, sorted, with times cut to the hour, that each end with a poller's 50 flows | All sent | **7 refused** |
| A log that begins with the 10 flows that the one before ended with, in the second of a rotation | All sent | **Refused** |
| Producers after 300 small files | 300 | 600 |
| Producers after 20 runs over one growing log | 1 | **21** |

It was not kept, for two reasons. It refuses ordinary logs, since flows of one time do repeat. To doubt only ends that span two times would spare those, and miss the tail of a busy second.
And a cluster takes a million producers in its life, after which it refuses every new log. A hundred sensors that run `ingest` each minute would get there in a week. To mark only a log's first run
would still halve that allowance, and miss the tail of any log that has grown.

**Left to try:** nothing in `ingest` alone that is known to be safe. It needs the cluster to keep marks of rows, and to let them expire.

**In 0.6.0.** Two readings. The poller above writes the very bytes of a piece, and they are new flows ([the histories](../cursor.md#bytes-with-two-readings)). A piece that is given with its log is refused.

**Fix:** [Landmarks](../landmarks.md) in the cursor, which expire with it and need no more producers.

**Tests:** `src/tools/ingest/pieces_test.cc`, and `test_a_piece_of_a_sent_log_is_refused_beside_it` in `tests/ingest/test_ingest_once.py`.

**A limit:** a piece that holds no landmark. To know any five rows of a log, the cluster needs some bits for every fifth row, and no cursor of a fixed size has them. A small file that lies within a sent log's time cannot be refused either, since every second device's log does. `test_a_small_piece_is_not_sent_again` in `tests/known_issues/test_ambiguous_rows.py` is expected to fail. To store every such file as unsure would hide each second device from the findings.
