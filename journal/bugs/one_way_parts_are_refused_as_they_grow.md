# one_way_parts_are_refused_as_they_grow

**Found by:** a model testing the clients and connectors.

**How it showed:** A one-way log with repeated headers and duplicate lines was refused for good at a rerun, with exit 1, or had a reply stored.

**Cause:** The pairing of replies started over at the first entry of a known log, so that a join with no headers gives the entries of its parts. A part's name is known only once it has been sent.
So a flow that equals a part's first started the pairing over at the rerun and not at the first run, and the two read other entries.

**Fix:** Such a row is only a possible join. Flows are paired across it, and the log keeps its rows from there on, so that a pipe too can pair them again.
While the receipts of the log's own chain match, the row changes nothing. Where they end or differ, a copy of the matcher reads on as if a log began there, and only a trial that it accepts makes a join.

**Measured** on 400 random logs of each kind, against a stand-in for the cluster. Most had 30% of their rows written twice. A case is wrong if a run fails, or the cells differ from those of its logs sent alone.

| Kind | Wrong before | Wrong after |
|---|---|---|
| A header every 20 rows, run twice | 21 | 0 |
| The same, in ten runs while it is open and grows | 21 | 0 |
| Run again after a log that begins with one of its lines | 136 | 0 |
| Four sent logs, joined with all headers | 21 | 0 |
| With two headers | 292 | 0 |
| With one | 108 | 0 |
| With one, and the first log is new | 108 | 2 |
| With one, in a run with its four logs | 109 | 2 |
| With one, and a log has grown since | 112 | 9 |
| With one, and a log has at most five rows | 91 | 14 |

Of these 4,000, four were right before and are wrong now. Other faults that the old pairing happened to hide show in them: [an older state in a join](older_state_in_join_hides_next_log.md) in two,
and [a log of one row](short_log_passes_for_a_sent_one.md) in two. The four that fail with a new first log, or in one run, were refused before as well, and were not traced.
With the doubts about short logs that came at the same time, the last row is 18, of which 12 are refusals.
A real node recognised all of 90 logs and joins that 0.4.0 had sent, from a file and from a pipe, against 81 before.

**What failed:** To exempt the current part's first flow left 27 of 33 failures. To let only headers start over below a repeated header left the rows above it, and paired flows across the joins below it.
To decide a join before the entry above it had been tried as a log's first took a duplicate of that entry for a join.

**Cost:** In a one-way join with no headers, each known part is looked up twice, and its first batches are paired up to three times. Its rows are kept in memory meanwhile.

**Tests:** `src/tools/ingest/pairing_test.cc`, `tests/ingest/test_ingest_pairing.py`, and `test_a_one_way_flow_equals_the_first_of_a_part` in `tests/ingest/test_ingest_chance.py`.
