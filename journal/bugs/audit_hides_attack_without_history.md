# With no history, an audit hid an attack in its own network

- **Found by:** A model testing findings.
- **How it showed:** With a window and no history, a nightly auditor of 1,000 hosts swept 250 new ones in the same /16. Its score stayed at 0.17, and is now 0.81.
- **Cause:** The window's rule said that it was new. The book overruled that, since it allows a scan to grow within its networks.
- **Fix:** The book recalls no pass if a scan has 64 targets that neither its last revision nor its last ended finding had, expired ones included. That waits for protocol 7, before which findings keep no expired labels.
- **Cost:** If the window is too short for two passes, an audit that meets 64 hosts for the first time each night stays new. On one host's real 72 hours with a window of a day, 4 findings were routine for 5 before.
- **What is left:** Two variants.
  - New hosts that come fewer than 64 to a survey do not add up: `Routine.DISABLED_NewHostsAddUpOverSurveys`. A scan would have to remember how many it has added since its last pass.
  - If two passes in a row each add other hosts, the window's rule takes them for hosts that come and go: `Routine.DISABLED_AttacksWithTwoPassesInARowAreNew`.
- **Failed attempts:** One for each variant. Neither made its test pass, which was not traced, and both raised a false alarm.
  - A scan kept a count of the hosts that it had added since its last pass. An audit of four hours with 80 changing hosts among 1,080 became new (`Routine.ASlowAuditOfHostsThatComeAndGoIsOne`).
  - The calmest pass, and not the newest, showed how many hosts come and go. One day without guests made an audit new (`Routine.AnAuditThatMeetsNoGuestsOnOneDayIsOne`).
- **Test:** `Routine.TheBookRecallsNoPassForNewHostsInAnAuditsNetwork`, which failed before.

That was 0.7.0. [A judgement changes only a score](../only-the-score.md) has what 0.8.0 does.
