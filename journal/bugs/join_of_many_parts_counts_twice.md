# join_of_many_parts_counts_twice

**Found by:** a model trying to break the fixes to the clients, pins and removals

**How it showed:** A file of 40 small exports was sent, and sent again with `--portless`. 90 flows counted twice, with
exit 0. The fix of [mixed_zeek_stream_counts_twice_after_upgrade](mixed_zeek_stream_counts_twice_after_upgrade.md) may
have caused it: a build from before passes.

**Cause:** `Log` kept the last 32 excerpts, the lines that are read again under other flags. `Matcher::resumes_later` reads 16,384 entries ahead,
so the excerpt was gone when it was asked for.

**Fix:** An entry holds its excerpts, so they last as long as anybody can ask, and there is no limit. Two more mistakes of the kind went with it:

- An excerpt ended at its 1,000th line, even just below the first entry of a known log. Excerpts now overlap by half.
- Other readings were tried only at a log's second entry, and not at the first two of a later run. There the log passed for one that parts from
  the sent one, and its rest counted twice, with a note and exit 0. Random logs that 0.4.0 had sent showed that.

**Test:** `test_a_rerun_of_a_join_of_many_parts_with_portless` and `test_portless_changes_the_rows_that_a_later_run_began_with` in `tests/ingest/test_ingest_matching.py`.

**Cost:** While a doubt is settled, the lines that were read ahead may be in memory twice. An entry is 32 bytes larger.
