# Excused hosts stayed among a scan's victims

- **Found by:** A model testing findings.
- **How it showed:** A known-good entry with a `peer` took 100 of 200 targets out of a scan that was older than the window. The query still gave 200 victims.
- **Cause:** Once a scan's first bin had expired, every label that it lost was taken for expired. The query adds those.
- **Fix:** When an entry touches a scan's last revision and not its next, the labels lost between them are not remembered. [Expired labels](expired_targets_make_servers_victims.md) also no longer count within the window.
- **Cost:** Labels that expire in the same survey are forgotten with them. Those that expired before the entry stay victims in the history.
- **Test:** `test_excused_targets_are_no_victims`, which failed before.
