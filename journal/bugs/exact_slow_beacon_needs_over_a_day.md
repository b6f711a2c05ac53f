# exact_slow_beacon_needs_over_a_day

**Found by:** a tester of 0.8.0's answers.

**How it showed:** exactly two calls in each of 24 bins, to a host with 20 other callers, were no beacon.

**Cause:** evidence came from the variance, which counts as at least 0.25 because bins cut a timer's calls. At two flows that gave under one bit a bin, and 24 are needed.

**Fix:** equal counts in adjacent bins also earn what they are worth against the Poisson count that is likeliest to give them: 1.4 bits a bin for one flow, and 1.9 for two. That takes 18 and 14 bins, and 12 from four flows on. Eleven bins of one flow would let one in 22,000 such clients through, so the manual gives these figures.

**Test:** `Beacons.AnExactSlowOneToAPopularServerIsListedWithinADay` in `src/findings/scenes/exceptions_test.cc`. Its 2,000 random clients of the same mean must stay unlisted.
