# rotation_parts_reply_from_request

**Found by:** a model reading the code of `ingest`.

**How it shows:** In one-way flows between ports of one class, such as NTP's, a request ends one file and its reply begins the next. Both are stored.

**With the later file alone, no fix is possible.** Take this `flows.csv`, whose predecessor is on another disk or has been deleted:

    ts,sa,da,sp,dp,pr
    1767225600.2,10.0.0.2,10.0.0.1,123,123,udp

If the predecessor ended with the opposite flow at `.1`, this is a reply. If not, it is a call that got no answer, as each probe of a scan for NTP servers is.
To stop at it would refuse every log with an unanswered call among its first rows, so that is no safer.

**With both files at hand it can be told, but in 0.5.0 the fix was worse than the bug.** A trial build carried the requests of `flows.csv.1` over into `flows.csv`.
It was run on 200 random logs of 100 calls, half of them NTP's, each rotated after 60 rows. Then the earlier file was deleted, as rotation does in time, and the run was repeated.

| | As it is | Carried over |
|---|---|---|
| The first run differs from one over the whole log | 134, with 149 rows too many in all | 66 |
| The rerun changes nothing | 200 | 67 |
| The rerun is refused | 0 | 98 |
| The rerun stores rows that the first left out or had sent | 0 | 35, of which 3 store over 20 |

Alone, the later file gives the reply as an entry, which the receipts lack. So a live log would be blocked for good for the sake of one row.
Nor does it help where the reply ends the earlier file and its request begins the later.

**How it ended:** a log is now known by its bytes, so a rerun without the earlier file sends nothing and is not refused. The
[memory of connections](../records-and-connections.md) therefore goes from file to file, and the pair counts once. With the later file alone, the two histories above have the same bytes.
So have a file that ends with a reply whose request is yet to be written, and one that ends with an unanswered call. [The manual](../../docs/exporters.md#where-the-bytes-do-not-tell) states both.

**Tests:** `RotationChangesNoCount` in `src/tools/parsers/reader_test.cc`, and `test_a_reply_that_rotation_parts_from_its_request_is_left_out` in `tests/exporters/test_exporter_records.py`.
