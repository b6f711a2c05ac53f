# real_upgrade

Found by a model reviewing the tests that changed before 0.6.0. `tidecp_previous` is today's code at the old protocol, so no test could show a fault between releases.

- **Fix.** `./dev test` runs `./dev upgrade`, which builds the released commit from the repository's history, and runs the tests that are marked `previous` with it.
- **The fix dee4c7d8** served only a cluster whose workers are of 0.5.0. This release speaks protocols 6 and 7, so it never meets one, and that code is deleted. The test of its scene, `test_a_pin_outlasts_two_lost_disks_in_turn_while_a_node_stands_by`, now runs with the real release.
- **Cost.** One more build of the program in a fresh clone. A copy with no history skips these tests, and says so.
