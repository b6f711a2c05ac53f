# webhook_with_long_header_gets_one_alert

**Found by:** a model testing the connectors

**Showed:** A webhook whose 200 had over 8 KiB of headers got the first event for ever.

**Cause:** The client kept Beast's default limit.

**Fix:** The limit is 60 KiB, near the most that Beast can hold in one field.

**Cost:** None.

**Test:** `test_a_200_counts_although_its_header_is_long` in `tests/alerts/test_delivery.py`

**What stays:** A status line with no blank after its code breaks RFC 9112, and still counts as a failure.
