# With no history, an audit hid an attack in its own network

- **Found by:** A model testing findings.
- **How it showed:** With a window and no history, a nightly auditor of 1,000 hosts swept 250 new ones in the same /16. Its score stayed at 0.17, and is now 0.81.
- **Cause:** The window's rule said that it was new. The book overruled that, since it allows a scan to grow within its networks.
- **Fix:** The book recalls no pass if a scan has 64 targets that neither its last revision nor its last ended finding had, expired ones included. That waits for protocol 7, before which findings keep no expired labels.
- **Cost:** If the window is too short for two passes, an audit that meets 64 hosts for the first time each night stays new. On one host's real 72 hours with a window of a day, 4 findings were routine for 5 before.
- **What is left:** Two variants, for which no fix has been tried.
  - New hosts that come fewer than 64 to a survey do not add up: `Routine.DISABLED_NewHostsAddUpOverSurveys`. A scan would have to remember how many it has added since its last pass.
  - If two passes in a row each add other hosts, the window's rule takes them for hosts that come and go: `Routine.DISABLED_AttacksWithTwoPassesInARowAreNew`.
- **Test:** `Routine.TheBookRecallsNoPassForNewHostsInAnAuditsNetwork`, which failed before.
