# nightly_distributed_scan_is_never_routine

**Found by:** a tester of 0.8.0's answers.

**How it showed:** with no history, 40 scanners that shared out the same 400 ports on four nights still scored 0.76.

**Cause:** neither the window's passes nor the book were asked about a distributed scan.

**Fix:** both are. A share now counts its probes in each bin, which findings do not store. Sources that draw their shares anew are judged by their targets, if all were there on the first day. The book has no count of a distributed scan's added targets, so one is enough to make it new, as are eight new sources.

**Test:** `Routines.ADistributedScanIsOneUntilItHasNewTargetsOrSources` in `src/findings/scenes/exceptions_test.cc`.
