# three_fast_clocks_of_seven_lower_versions

**Found by:** a model trying to break the fixes to resumes

**How it showed:** Three nodes of seven were three days ahead at `init`. With all clocks right again, a restore lowered
`latest`.

**Cause:** `Mandates::middle_wall_seconds` asks only the five lowest ids.

**Open:** No fix was tried.

**Test:** Its script in `tests/known_issues/`.
