# allowance_outlives_its_version

**Found by:** CI, which saw a batch get 200 where a test expected 429, once in several runs.

**How it showed:** A node of 200 MB took a second batch of 160,000 hosts if that came just after the version of the first: in 2 of 3 tries at once,
and in none of 3 that waited. It peaked at 140 MB, so this case stayed within the limit.

**Cause:** A node works out its allowance for each report to the leader. It includes the entries that are stored but not published, since those also count
as on their way. A version ends the second, and until the next report the same memory was offered again.

**Fix:** An allowance holds for one version. The first batch after the next makes the node measure again, which costs one sample for each version.

**Test:** `AnAllowanceFromBeforeTheLatestVersionAdmitsNothing` in `src/intake/room_test.cc`.

**The test that showed it was also too narrow.** A node learns nothing from its first refresh, so the batch was refused by a few MB of resident memory.
It now sends the same first hour in two batches, which leaves room for under half of the new bin.

We tried to bring the old scene back beside it. It passed 24 of 24 runs on two busy cores, but also 4 of 4 with the fix unwired in `MemoryWatch::start`. And it is still narrow:
after a like first batch, the node took 145,000 hosts and refused 172,000. So it stays out, and no test covers that one line of wiring.
