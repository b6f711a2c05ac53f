# operators_names_reach_bound_token

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** The name and tags of a private host of no site reached a customer through findings, events and the filter `tag`.

**Cause:** Only `/v1/hosts` had the rule.

**Fix:** `SiteScope::sees_name_of` serves `/v1/hosts` and `names`, and a bound token's tagged hosts leave out the same ones.

**Test:** `tests/access/test_non_interference.py`.
