# large_fleets_are_listed_as_beacons

**Found by:** `bench/findings_accuracy.py --seeds 331 --rank 8`, after the fix of [beacon_with_many_callers_is_missed](beacon_with_many_callers_is_missed.md).

**How it showed:** Beside its six planted beacons, the run listed three harmless fleets. The manual of 0.4.0 reports no false finding on that stream.

**Cause:** They meet the manual's rule, which allows a destination 2 other fibres plus one for every four steady callers. We counted the generator's rows by brute force:

| Steady callers | Other fibres after 3 bins | After 8 | The rule allows |
|---|---|---|---|
| 800 | 195 | 519 | 202 |
| 1,600 | 226 | 571 | 402 |
| 3,200 | 181 | 526 | 802 |

0.4.0 passed over them only by a cap of 50 other fibres, which its manual did not state, and which hid real beacons too.

**Still open.** The rule says that these are listed, and the figure says that they are not, so both cannot hold. Only a narrower rule brings the figure back:

- A cap under 181 other fibres misses every botnet whose server has that many. A missed attack is worse than a fleet that one known-good entry removes.
- The fleets' other fibres lie on 55 ports or more, so a cap on those ports would part them from our planted botnets. But that is only how the generator draws its noise, and a hijacked public server would be missed.

**Test:** `test_no_fleet_of_the_standard_stream_is_listed`, with `--issues-at-scale`.
