# three_fast_clocks_of_seven_lower_versions

**Found by:** a model trying to break the fixes to resumes

**How it showed:** Three nodes of seven were three days ahead at `init`. With all clocks right again, a restore lowered
`latest`.

**Cause:** `Mandates::middle_wall_seconds` asked only the five lowest ids.

**Fix:** The founding hears every founder's clock, and its first record, the `Charter`, has the middle one. If that
record lacks it, the leader asks all voters, and counts those that are silent as earliest.

**Tests:** `Resumes.FastClocksOnTheFirstNodesDoNotSetTheBirth` and
`Resumes.TheMiddleClockIsNotOneOfAFewThatAreFastWhileOthersAreSilent`.

**Cost:** None.

**Rejected:** Having every node ask all others, which takes a connection between every two.
