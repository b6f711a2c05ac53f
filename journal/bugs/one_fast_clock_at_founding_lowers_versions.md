# one_fast_clock_at_founding_lowers_versions

**Found by:** a model testing the fixes to agreement

**How it showed:** One clock of three was an hour ahead at `init`. With all right again, a restore lowered `latest`.

**Cause:** The birth was one node's time, and a clock that is before the birth counts as wrong.

**Fix:** The birth is the middle time of up to five voters, less a day. The day covers clocks that were all set to a wrong time zone, as a lone node's may be.

**Test:** `Resumes.OneWrongClockDoesNotSetTheBirth`.

**Cost:** One round trip at the founding, and each stage of [the pace](../restores.md#numbers) comes a day sooner.
If half of those clocks were more than a day ahead, the right time counts as wrong until it reaches the birth.
