# new_leader_forgets_the_doubling

Found by a model testing the handling of bad links.

- **How it showed.** One of five nodes had its connections reset, and was barred from work for 15 s. It was mended and worked again, the leader was restarted, and the fault came back. The second bar was 15 s too, in two runs of two. With the same leader it doubled, as [promised](../../docs/guarantees.md). So a faulty node disturbs the others more often than it should.
- **Cause.** A node reports the time that is left of its bar, and how many it has had in a row. `Suspicion::compare_bars` took over that number only while some time was left.
- **Fix.** A row of bars lapses ten minutes or more after the last, and only the node knows when that one ended. So the node reports the number until the row lapses, and 0 afterwards (`OwnBars`). A leader takes the larger of that and its own count.
- **Test.** `SuspicionTest.ABarDoublesThoughTheLeaderChangedAfterTheLast`, which also checks that the row lapses.
