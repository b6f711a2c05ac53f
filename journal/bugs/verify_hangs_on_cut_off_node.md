# verify_hangs_on_cut_off_node

Found by a model testing the core. A verification was not answered if the node that was asked was cut off meanwhile.

- **Cause.** It gave up only at a new attempt, of which such a node never hears.
- **Fix.** It also gives up, with 503, when it does not reach the root or has known no leader for 2 s.
- **Test.** `HalfBroken.ANodeThatIsCutOffGivesUpAVerification`.
