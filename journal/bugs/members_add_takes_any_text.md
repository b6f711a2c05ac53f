# members_add_takes_any_text

**Found by:** a model testing the operator's tools

**How it showed:** `members add` admitted any text, and bytes that were not UTF-8 broke `/v1/cluster`.

**Cause:** Nothing checked the address.

**Fix:** It must be `host:port` in ASCII, or gets 400.

**Test:** `tests/operations/test_joining.py`, `test_only_a_well_formed_address_is_admitted`.
