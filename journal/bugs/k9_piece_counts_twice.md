# k9_piece_counts_twice

**Found by:** the design of `ingest`, and shown by a model testing the clients and connectors.

**How it shows:** The `tail` of a log that was sent counts again when it is sent alone, with exit 0.

**Still open.** No fix was built. A receipt is a count and a sum for a whole batch, so a piece of it and a new log get the
same answers from the cluster. Stored cells prove nothing either, since a new flow often has an old one's cell. A fix needs
the cluster to keep something for each row: [Collectors](../collectors.md) puts that at 8 bytes of replicated memory a row.
Beginning a chain at every row whose hash has some form would show long pieces only, and would use up the million producers.

**Test:** `tests/test_ingest_matching.py`, `test_a_piece_of_a_sent_log_is_not_sent_again_by_itself`. It is expected to fail.
