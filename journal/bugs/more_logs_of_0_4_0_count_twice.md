# more_logs_of_0_4_0_count_twice

**Found by:** a model trying to break the fixes to the clients, pins and removals

**How it showed:** After the upgrade, whole logs were sent again, with exit 0.

**Cause:** This release reads some rows in another way, and recognises 0.4.0's readings from a list.
`add_earlier_successors` tries only bin 0 and today's addresses, and `may_be_newly_sent` lacks two rules for TCP flags.

**Open:** It is the rest of
[mixed_zeek_stream_counts_twice_after_upgrade](mixed_zeek_stream_counts_twice_after_upgrade.md). No further fix was
tried.

**Test:** Its script in `tests/known_issues/`.
