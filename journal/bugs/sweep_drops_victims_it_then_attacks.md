# A sweep lost the victims that it went on to attack

- **Found by:** A model testing findings.
- **How it showed:** A host swept 250 others, and then tried 50 logins on each of 40. Just those 40 left the finding. A port scan lost its attacked ports likewise.
- **Cause:** A scan was counted again only if the survey lacked one of its networks. The property test asked only that it stay listed.
- **Fix:** A scan is counted again if the survey lacks any of its sources, hosts or ports. Whether it stays is now apart from what it has: polls and jobs are no evidence for the first, but a firm scan that stays keeps every label that has a cell.
- **Wrong guess:** That this was all. The new property test then ended a scan whose long attack on a minority of its hosts left too few others. A scan now passes for a monitor or a job only if most of its fibres do.
- **Cost:** A scan that loses labels to expiry is counted again once, which was not timed. Ordinary use of a target that begins after the scan counts among its flows.
- **What was left:** [The flows of an attack after a sweep of several ports](attack_after_two_port_sweep_is_uncounted.md).
- **Test:** `Held.AScanKeepsItsSourcesAndTargetsWhateverTrafficFollows`, whose first form failed for 54 of 60 seeds before. Also `Held.ANarrowSweepStaysThroughALongAttackOnSomeOfItsHosts`, `Held.ASweepKeepsItsEndInTheNextBlock` and `tests/findings/test_held_scans.py`.

## False alarms

The logs were sent one by one, with a full survey after each. A cell has the port scans, host scans, beacons and distributed scans at the end.

| Traffic | Before | After |
|---|---|---|
| One host's 72 hours | 182, 0, 28, 1 | The same. The distributed scan has 1,311 sources for 1,308 |
| Those with a window of a day, three runs | 50, 0, 4, 1 | The same |
| Three hosts' logs | 11, 0, 13, 3 | The same |

With the window, 86 or 87 scans opened along the way before, and 89 or 90 after. Their sources differ between runs of one build too.

In the tester's fuzzer, 14 of 120 scans shrank before. None did after, with that seed or another.
