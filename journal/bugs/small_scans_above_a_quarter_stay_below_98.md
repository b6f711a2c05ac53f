# small_scans_above_a_quarter_stay_below_98

At rank 128 and a fit of 0.27, 120 small scans got no components. It has the finder, cause and fix of [small_scans_among_many_hosts_stay_below_98](small_scans_among_many_hosts_stay_below_98.md).

**Test:** `src/cp/light_patterns_test.cc` has the cause, but only at lower fits. Two scenes above 0.25 that ran in about 10 s passed without the fix too.
