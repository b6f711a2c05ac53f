# large_worm_makes_campaigns_time_out

Found by a model testing the fixes to findings. With a worm of 9,900 scanners, campaigns got 413 after 25 s. 0.6.0 answered, though with no finding in any component.

- **Cause.** Each finding was compared with every member of its group, by 49 million merges of a hundred targets.
- **Fix.** Targets are bits, with the most shared first, so that two or three words settle a comparison. Comparing with a sample of the group was rejected, since the promise is about every pair.
- **Test.** `test_a_worm_at_the_limit_of_findings_is_one_campaign` in `tests/queries/test_campaigns.py`.
