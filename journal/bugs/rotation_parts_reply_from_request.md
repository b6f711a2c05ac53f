# rotation_parts_reply_from_request

**Found by:** a model reading the code of `ingest`.

**How it shows:** In one-way flows between ports of one class, such as NTP's, a request ends one file and its reply begins the next. Both are stored.

**Still open. With the later file alone, no fix is possible.** Take this `flows.csv`, whose predecessor is on another disk or has been deleted:

    ts,sa,da,sp,dp,pr
    1767225600.2,10.0.0.2,10.0.0.1,123,123,udp

If the predecessor ended with the opposite flow at `.1`, this is a reply. If not, it is a call that got no answer, as each probe of a scan for NTP servers is.
To stop at it would refuse every log with an unanswered call among its first rows, so that is no safer.

**With both files at hand it can be told, but that was not built.** The earlier file expires first. A rerun over the folder would then read the reply as an entry,
which the receipts lack, and refuse the log from there on. A live log would be blocked for the sake of one row.

**Test:** `tests/test_ingest_matching.py`, `test_a_reply_that_rotation_parts_from_its_request_is_left_out`. It is expected to fail.
