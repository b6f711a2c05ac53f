# going_back_after_reboot_counts_as_reboot

**Found by:** a model testing the operator's tools

**How it showed:** A node was upgraded across a reboot, and later went back to 0.4.0 with none. It counted as rebooted, and
with another node down the majority answered 503.

**Cause:** The witness [kept its old name](going_back_counts_as_reboot.md) only if it had one already.

**Fix:** While the cluster speaks protocol 4, a node gives its witness that name, unless it is taken.

**Test:** `test_a_witness_is_where_the_last_release_looks_until_that_cannot_return` in `tests/upgrade/test_previous_protocol.py`.

**Cost:** Until the upgrade ends, containers with one path should not share a witness folder, as under 0.4.0.
