# T5

**Found by:** a model reading the tests' history

**How it showed:** When a node left, the harness gave every joined node new `--join` contacts.

**Cause:** That hid [K20](wiped_joiner_cannot_return.md).

**Fix:** Nodes keep the contacts that they began with.

**Test:** `tests/operations/test_membership.py`, and the soak.
