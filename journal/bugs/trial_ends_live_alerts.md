# trial_ends_live_alerts

**Found by:** a model testing the forwarder's fixes

**Showed:** In an outage, the forwarder turned to a trial restore on a removed machine. It ended live findings under the live name, and stayed there.

**Cause:** After any failure it made a new client, which knew no lineage and took whoever answered.

**Fix:** It keeps its client, which follows a restore [as a sender does](../lineage.md). A new client takes over only for a stranger or an ancestor that answers at most of the given URLs.

**Cost:** After a restore onto half of its URLs or fewer, the forwarder logs that and waits until it is restarted.

**Test:** `test_an_outage_does_not_turn_a_forwarder_to_a_trial` in `tests/backup/test_lineage.py`

**A second cause:** A forwarder that started took the first URL that answered. A trial now [refuses a client that also names its original](../lineage.md#whose-place-is-it), whether or not that is up. `test_a_forwarder_does_not_start_at_a_trial` shows it.

**What stays** is [what stays for any client](trial_gets_senders_during_outage.md).
