# noise_hastens_flushes

Found when the [search on a core](../search-on-a-core.md) made `FewerChangesWaitWhereMemoryIsShort` fail.

- **Seen.** At rank 2, one service fills a half-empty hour. The second component fits the gaps, with 0.06 of the allowance. On three members the second and third flushes came after 10 and 6 batches, where the energy alone allows 59. On one member, such flushes gained 0.003 of the allowance.
- **Cause.** `loud_drift` is the largest over all components, whatever their energy. The loud labels of this one move by 2% within a few batches, and `has_leapt` then calls for a flush.
- **It is needless here.** With `most_loud_drift` off, all 400 strong sources stayed within 10% of their rows, before and after each flush. No answer is wrong either way. That rule is older than the search, and we have not measured how often real traffic meets it.
- **Fixed.** A component's drift counts only if it has a tenth of the energy of some read host's row that the round has stepped. Its own energy would not do, since a weak service's hosts have no other component.
- **Test.** `Waiting.AComponentThatFitsNoiseHastensNoFlush`.
