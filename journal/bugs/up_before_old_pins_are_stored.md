# up_before_old_pins_are_stored

Found by a model testing the operator's tools. Of 80 pins granted during a rolling upgrade, 64 to 71 got 410 after all nodes were stopped, although every node had been `up` at protocol 5.

- **Cause.** Below protocol 5 a pin stores nothing. The Keeper stores such versions afterwards, one by one, but the census looked only at those that had a copy already.
- **Fix.** While the node that writes pins owes one from before protocol 5, every voter is `repairing`. A version whose rows are lost does not count, and none does once such writes have only failed for 30 s, as on a full disk. The writer logs either case.
- **Cost.** The last step of an upgrade takes as long as writing the pinned models. A stop does not wait for them.
- **Tests.** `test_pins_from_before_an_upgrade_are_stored_once_all_are_up` lost 23 of 25 pins without the fix. `test_a_pin_that_was_lost_before_an_upgrade_keeps_no_node_from_being_up` guards against a wait with no end. The limit of 30 s has no test.
