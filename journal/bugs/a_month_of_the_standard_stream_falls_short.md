# a_month_of_the_standard_stream_falls_short

**Found by:** a test of 0.8.0 on real clusters.

**How it showed:** The generator's standard stream, spread over 720 hours, had 0.87 to 0.97 of the fit that 0.7.0 gets.

**Cause:** With many bins a core has few hosts, and pairs of light hosts that recur passed for strong patterns. They took up to a third of the components, and the refresh ended although its lift had collected far less than the lead.

**Fix:** Such pairs are weighed with all their cells, and a core that is coarse or has misled is followed by scouts on all cells. The scene now has 0.997. See [what a core may clear](../what-a-core-may-clear.md).

**Test:** `HoldNoPairOfLightHostsThatOutweighsTheGrain` in `src/cp/search/coarse_core_test.cc`.
