# pause_starts_unagreed_expiry

**Found by:** a model testing the stored cells

**How it showed:** Two of three nodes had the flag. A pause of the third for 6 s expired 800 of 1,000 cells, and expiry
went on after it woke.

**Cause:** Only the present workers were asked.

**Fix:** Every member is, and any one can end retention. See [the decision](../agreed-retention.md).

**Test:** `test_a_paused_node_still_has_its_say` in `tests/storage/test_retention.py`.

**Cost:** A node that is started without the flag ends retention until it has the flag again.
