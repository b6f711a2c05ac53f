# copy_on_former_ports_takes_over_joiner

**Found by:** a model testing the fixes to agreement

**How it showed:** The original moved to new ports, and its copy started on the former ones. The copy called a member that had joined later.
The original then lacked acknowledged batches, and stopped publishing.

**Cause:** At its own addresses a copy looks like a restore in place, which must call every member. The member took any such caller for a peer that had moved.

**Fix:** The member decides. It turns away a caller from an unlisted address while it hears that node at the listed one, and says why.
The copy then counts the member as left behind, so its resume clears that address, and it never calls again.

**Test:** `tests/test_copies.py`, `test_a_copy_at_the_former_addresses_is_turned_away_by_a_later_member`.

**Cost:** A node that restarts at a new address waits up to 3 s.

**What remains:** The member must be hearing the original's nodes. If the copy starts while they are stopped, it cannot be told from them.

**Wrong guess:** The refusal alone lost no batch, but `up` on the copy awaited the member for ever.
