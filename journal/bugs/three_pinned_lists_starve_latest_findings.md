# three_pinned_lists_starve_latest_findings

**Found by:** a model trying to break the fix of [few_pins_exhaust_the_budget](few_pins_exhaust_the_budget.md)

**How it showed:** With 400 analysts on six pinned versions, the latest findings took 20 s. And without a quorum, pinned
findings got 503 despite `allow_stale`, each after 6 s, which held up the latest too
(`pinned_findings_need_a_quorum_and_block_latest`).

**Cause:** That fix read all stored findings from the fragment store, one list at a time, and cached two. Those who
waited held the four threads for long lists.

**Fix:** The ledger keeps them for as long as they fit its budget. The cache of the rest has a fiftieth of the memory
limit, up to 1 GiB, a cached list waits for no other, and one failure answers all who wait.

**Test:** `AtLevel.PinsKeepStoredFindingsInTheBookOnlyWhileTheyFit`, and `test_a_lone_survivor_reads_pinned_findings`
in `tests/findings/test_pinned_findings.py`. The size of the cache has no test of its own; the finder's script passes.

**Cost:** Readers of more forgotten lists than the cache holds still take turns.
