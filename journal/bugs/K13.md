# K13

**Found by:** the runs of `bench/findings_accuracy.py`, and the design of surveys.

**Fixed:** [wide scans were undercounted](large_scan_is_undercounted.md), and [a monitor stayed a host scan](monitor_stays_a_host_scan.md).

**Still open:** 8 of 232 timed scans took 30 to 70 s to appear, at a billion nonzeros on an overloaded machine. We have not run that again.
