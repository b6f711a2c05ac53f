# large_key_list_cannot_be_read_back

**Found by:** a model testing the operator's tools

**How it showed:** After a sweep of 11.5 million IPv6 addresses, `tidecp up` never published again.

**Cause:** As in [checkpoint_too_large_to_read_loses_all](checkpoint_too_large_to_read_loses_all.md).

**Fix:** The same.

**Test:** The same.
