# up_turns_false_trust_on

**Found by:** a model testing the operator's tools

**How it showed:** `up --trust-rebooted-disks=false` turned that switch on.

**Cause:** A switch was passed on by name whenever it was given.

**Fix:** It is passed on only if its value is true.

**Test:** `tests/operations/test_up.py`, `test_a_switch_is_passed_on_with_its_value`.
