# new_leader_forgets_the_doubling

Found by a model testing the handling of bad links. It is open.

- **How it showed.** One of five nodes had its connections reset, and was barred from work for 15 s. It was mended and worked again, the leader was restarted, and the fault came back. The second bar was 15 s too, in two runs of two. With the same leader it doubled, as [promised](../../docs/guarantees.md). So a faulty node disturbs the others more often than it should.
- **Cause.** A node reports the time that is left of its bar, and how many it has had in a row. `Suspicion::compare_bars` takes over that number only while some time is left.
- **Fix.** None was tried. Taking the number in any case is not enough: a row of bars lapses ten minutes or more after the last, and the report does not say when that one ended.
- **Test.** `SuspicionTest.DISABLED_ABarDoublesThoughTheLeaderChangedAfterTheLast` is expected to fail. Its twin passes, with the change of leader during the first bar.
