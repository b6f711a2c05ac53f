# replies_without_requests_are_dropped

**Found by:** a model reviewing 0.7.0.

**How it showed:** A one-way log had 100 TCP replies whose requests took another route. All were left out, with exit 0. The real nfdump capture has 80 such replies.

**Cause:** The ports' classes were taken as proof that a request had been stored.

**Fix:** A reply with no request is one of the [unsure rows](../unsure-rows.md).

**Test:** `test_replies_whose_requests_took_another_route_are_stored` in `tests/exporters/test_exporter_records.py`.
