# A distributed scan lost the scanners that browsed

- **Found by:** A model testing findings.
- **How it showed:** 24 hosts shared out 432 ports, and 16 of them then browsed. The finding shrank to 8 sources and 144 ports. A second crew could also replace the first.
- **Cause:** Only a scan of one source got lost parts back. Any match of a crew replaced the listed one.
- **Fix:** [The same comparison of labels](sweep_drops_victims_it_then_attacks.md) serves all scans. The listed sources and the found ones are counted together.
- **Cost:** A public host is scanned without end, so its finding would keep a former scanner that still calls one port. While others carry a scan on, a source therefore leaves once expiry has left it less than a share.
- **Test:** `Held.AScanKeepsItsSourcesAndTargetsWhateverTrafficFollows`, `Held.AScannerWhoseShareHasExpiredLeavesThoughItCallsTheVictim` and `tests/findings/test_held_scans.py`.
