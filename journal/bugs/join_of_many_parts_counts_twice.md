# join_of_many_parts_counts_twice

**Found by:** a model trying to break the fixes to the clients, pins and removals

**How it showed:** A file of 40 small exports was sent, and sent again with `--portless`. 90 flows counted twice, with
exit 0. The fix of [mixed_zeek_stream_counts_twice_after_upgrade](mixed_zeek_stream_counts_twice_after_upgrade.md) may
have caused it: a build from before passes.

**Cause:** `Matcher::resumes_later` reads 16,384 entries ahead, and `Log` keeps only 32 excerpts, so
`Log::other_successors` finds nothing.

**Open:** No fix was tried.

**Test:** Its script in `tests/known_issues/`.
