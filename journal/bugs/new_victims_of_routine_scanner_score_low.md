# A routine scanner's new attack scored low

**Found by:** A model testing the findings of 0.6.0.

**How it showed:** With a history, a host that audits one /24 nightly swept 5,000 new hosts on a new port. It had `seen_before`, and ranked below a scan of 64 hosts.

**Cause:** Any 64 old labels made a precedent, however many were new, and the answer was kept for a day whatever the finding became. `keeps_to_targets` also read the lists that are cut for display.

**Fix:** The old cells must have every victim or swept port, every swept network on its own port, and all but fewer than 64 of the other labels. An answer holds the finding that it is about, and is sought again when the targets change. `keeps_to_targets` reads the detail's sets.

**Cost:** A growing scan is looked up at each deep survey, within the old bounds of 1,024 findings and 10 s a search. This was not timed.

**Test:** `Precedent.HasAllTargetsOfAScanAndIsADayOld`, `Routine.AVictimBeyondTheListedOnesIsNew` and `test_a_history_knows_a_scan_of_two_days_ago_but_not_its_new_victims`.

Between deep surveys, and with no history, `keeps_to_targets` decides. It stays lenient about new hosts in the same /16, since the finding that it compares with may have lost most labels to expiry.

A variant showed the same mistake in the window's own rule: 250 new hosts beside an audit of 1,024 on the same port were routine. Now a scan is new if, since its last pass began, it has 64 more cells than any earlier pass, and as many more labels (`Routine.ASmallAttackBesideALargeAuditIsNew`). The audit's next pass [hid such an attack again](next_audit_hides_small_attack.md).

`KnownGood::touches` read the cut lists too, and now reads the sets (`KnownGood.TouchesAScanOnAPortThatItDoesNotList`).
