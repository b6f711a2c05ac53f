# distant_opposite_reverses_a_flow

**Found by:** a model testing exporters, with `ingest --dry-run` on hand-written rows.

**How it showed:** In two shuffled files of pmacct's rows, 855 and 849 of 2,000 connections from ports above 10000 to 8080 were turned round, though each request began first.

**Cause,** from reading the code: between ports of one class, a flow waits only 256 rows (`kRowsOfDoubt`) for its opposite.

**Still open.** No fix has been tried.

**Test:** `test_a_request_far_below_its_reply_gives_the_direction` in `tests/known_issues/test_unread_fields.py` is expected to fail.

**Fixed in 0.8.0.** Such a flow [waits](../unsure-rows.md#waiting) through up to 2^20 rows. The test has moved to `tests/exporters/test_exporter_records.py`, and passes.
