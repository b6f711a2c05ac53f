# beacon_vanishes_into_high_ports

Found by a model that tested the fix of [scan_of_high_ports_is_missed](scan_of_high_ports_is_missed.md). A client used 100 high ports of a host, and called its port 4444 on a timer. 0.8.0 listed the beacon. Now there was only a port scan with a score of 0.09.

- **Cause.** A scan takes the steady callers among its targets. Only one that looks ordinary spared them for its low score, and not one that may be replies.
- **Fix.** A port scan that is scored as all replies takes no beacon either. The tests' brute-force program has the same rule.
- **Test.** `tests/findings/test_beacon_beside_high_ports.py`.
