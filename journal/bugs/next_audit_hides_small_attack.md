# An audit's next pass made a small attack routine

- **Found by:** A model trying variants of [an earlier fix](new_victims_of_routine_scanner_score_low.md).
- **How it showed:** A host that audits 1,024 others nightly swept 250 new ones on the same port. That was new only until the next night's pass.
- **Cause:** The window's rule looked only at what came since the newest pass began. With no history, the book took the attack itself for an earlier pass.
- **Fix:** A fan counts, by bin, the labels whose bins all lie within 20 hours. A scan is new if it has 64 more of them between two passes than twice those since the newest, which allows for hosts that come and go. That lasts for eight days, or until they are repeated. With no history, a scan also remembers when its routine ended, and the book recalls no pass until six hours before that bin expires.
- **Cost:** An audit that tries 64 extra hosts on one night stays new for as long. On `hunt` with seed 511, the top tens had as many harmless scans as before, with all days retained and with one. That was measured with six hours in place of the 20.
- **What is left:** The window's rule takes an attack that came with its oldest pass, or before it, for an audit that has since narrowed. Both have the same cells.
- **Test:** `Routine.ASmallAttackStaysNewAfterTheAuditsNextPass`, `Routine.AnAuditIsOneAgainOnceItsNewHostsAreRepeatedOrOld` and `Routine.AnAuditOfHostsThatComeAndGoIsOne`.
