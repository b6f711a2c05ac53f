# scan_of_high_ports_is_missed

**Found by:** a tester of 0.8.0's answers.

**How it showed:** 16,384 ports from 49,152 up, and 300 from 40,000 up that 20 sources shared, made no finding.

**Cause:** ports from 32,768 up were taken for a server's replies, and dropped.

**Fix:** they are listed, with a twentieth of their odds, and the reason says that they may be replies. The widest scores 0.26, and the narrowest other scan 0.38. Such victims add nothing to the score of a source's other scan.

**Test:** `HighPorts.AScanOfThemIsListedBelowAnyOther` in `src/findings/scenes/exceptions_test.cc`.

**Cost:** a log that stores replies as requests now lists its busy servers and clients, with low scores.
