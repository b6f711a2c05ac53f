# one_wrong_retention_flag_expires_data

**Found by:** a model checking recorded histories

**How it showed:** In a pair whose leader alone had `--retain-hours 1`, one crash of the other node deleted five of six
hours.

**Cause:** The leader proposed an attempt of itself alone, which committed when the other node returned. Only an
attempt's workers were asked about retention, and a later disagreement changed nothing.

**Fix:** `choose_workers` takes nobody unless it can take a majority, and `leader::retention` asks every member. See
[the decision](../agreed-retention.md).

**Test:** `ChoiceTest.AMinorityDoesNotWork`, and the `RetentionTest` cases in `src/cluster/leader/limits_test.cc`.

**Cost:** A member that is down holds up the start of retention.
