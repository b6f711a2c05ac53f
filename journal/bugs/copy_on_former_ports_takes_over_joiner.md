# copy_on_former_ports_takes_over_joiner

**Found by:** a model testing the fixes to agreement

**How it showed:** The original moved to new ports, and its copy started on the former ones. The copy called a member that had joined later.
The original then lacked acknowledged batches, and stopped publishing.

**Cause:** At its own addresses a copy looks like a restore in place, which must call every member. The member took any such caller for a peer that had moved.

**Fix:** The member decides. It turns away a caller from an unlisted address in two cases:

- It hears that node at the listed address.
- The caller's log has it at the address that it calls from, and the member's own log, committed further, has it elsewhere. A node that really moves brings a log
  with the address that it has left. So the greeting now says where the caller's log has it, and as of which index.

The copy then counts the member as left behind, so its resume clears that address, and it never calls again. It does the same if it is told that it has been replaced.

**Tests:** `tests/backup/test_copies.py`, the two `test_a_copy_at_the_former_addresses_is_turned_away_*`.

**Cost:** A node that restarts at a new address waits up to 3 s. An old folder cannot take its seat back at an address that the member has left: use `--replace`.

A member that is stopped while the copy is resumed cannot object. The copy calls it later, and it then refuses a log that contradicts the committed move, and keeps its folder.

**Wrong guesses:** The refusal alone lost no batch, but `up` on the copy awaited the member for ever. The first case alone failed while the original's founders were stopped.
