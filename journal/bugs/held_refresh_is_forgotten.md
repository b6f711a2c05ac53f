# held_refresh_is_forgotten

**Found by:** a model testing the operator's tools

**How it showed:** The refresh that is held back after an upgrade started by itself, and nodes with a limit of 350 MB peaked at 390 or 632.
Either all nodes had been restarted within 2 s of the upgrade, or each had been given an empty disk in turn.

**Cause:** A node guessed that refresh's memory only if it had seen a version of protocol 4, or found the guess in its `memory` file.

**Fix:** It also guesses whenever its model is still that of 0.4.0 and it has measured no refresh. The finder's two scenes now peak at 90 and 291 MB.

**Test:** `test_nodes_that_kept_no_guess_of_its_refresh_still_hold_that_back` in `tests/test_inherited_model.py`.
