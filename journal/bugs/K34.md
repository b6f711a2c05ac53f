# K34

**Found by:** a model reading the manual and running the fuzzer

**How it showed:** The manual copied `ca.key` to every node. No fuzz target took HTTP requests. `./dev fuzz` failed in
`parcel`.

**Cause:** The recipe copied the whole folder. `Grain` took the root of a negative sum from a peer, and cast that NaN to
an integer.

**Fix:** The recipe copies only what a node reads, and `tidecp keys` says so. The target `request` feeds `Message` and
`Call` in pieces of any size. The root is taken only where a miniature pays.

**Test:** `tests/access/test_guards.py`, `test_the_manual_gives_a_node_its_keys_but_not_the_authority_s`, which runs the
manual's line. The input is kept as `src/testing/fuzz/cases/parcel.pieces-are-negative`, and fails only under the
sanitizers.
