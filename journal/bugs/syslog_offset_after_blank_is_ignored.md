# syslog_offset_after_blank_is_ignored

**Found by:** a model testing logs.

**How it showed:** `2026-01-01 00:00:05 -0500` was read as UTC, with exit 0.

**Cause:** As for [asa_named_zone_is_ignored](asa_named_zone_is_ignored.md).

**Fix:** The offset is part of the time.

**Cost:** None.

**Test:** "offsets" in `tests/exporters/test_syslog.py`.
