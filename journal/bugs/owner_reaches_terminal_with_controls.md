# owner_reaches_terminal_with_controls

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** A customer's `owner` with U+009B was printed raw by `tidecp findings`.

**Cause:** Only `tidecp triage` escaped the controls from U+0080 on.

**Fix:** The function by which all commands print a string escapes them. Refusing them in the API was tried first, but left those that are stored already, and refused notes that 0.8.0 takes.

**Test:** `test_no_control_character_of_a_customers_reaches_a_terminal` in `tests/access/test_neighbours.py`.
