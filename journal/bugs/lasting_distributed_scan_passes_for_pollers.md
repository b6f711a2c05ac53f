# A lasting distributed scan passed for pollers

- **Found by:** A model testing the holds of scans.
- **How it showed:** Twenty sources scanned 300 ports of one host with 2 flows a probe. The finding ended at the 12th pass, or the third with a window of 4 hours.
- **Cause:** The excuse for [pollers](pollers_are_a_distributed_scan.md) also covered shares of one host's ports, in the rule, in the hold and in `tests/finding_rules.py`.
- **Fix:** Only shares of a network's hosts can be polls.
- **Cost:** Eight monitors that divide 128 ports of one host are listed. A lasting scan of a network can still have the cells of pollers.
- **Test:** `Held.ALastingScanOfOneHostsPortsIsNoPolling`.

[Held scans](../held-scans.md) has the design.
