# scan_and_attack_in_one_load_are_missed

**Found by:** a tester of 0.8.0's answers.

**How it showed:** a sweep of 254 hosts and 8,000 guesses three hours later made no finding in one batch, but a whole one in two.

**Cause:** a probe was judged by its mean over the window. Only a survey between the two saw the scan, and then held it.

**Fix:** a survey also judges the fibres that began as probes and have grown heavy. If those make a host scan, it is handed to the hold as if it were listed, so it gets the same counts and the same likeness to a monitor or a job. Such fibres also count in a distributed scan's shares. See [the decision](../exceptions-to-the-rules.md).

**Test:** the four of `Batches` in `src/findings/scenes/exceptions_test.cc`. One draws 60 scenes of dense, scattered and distributed scans, and cuts each in three ways.

**Open:** scattered probes whose counts differ from host to host are not judged again, and neither are those that later traffic of their source outvotes.
