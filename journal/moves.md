# Which moves the search needs, and who pays for them

The search had eleven moves, and each had its own rule for when it ran: marks on a running total, a count of lucky refreshes, a remembered loss, and two separate kinds of escape.
Nobody could say what a new move should copy, or which of the old ones still did anything.

## One move out at a time

A throwaway build skipped one move, by name. It ran the scene tests that were written for that kind of pattern, and two streams whose reported fit was set beside the full search's at every batch:
`drift` from 3.5M to 5.5M entries, and three hosts' logs at many sites from 0.3M to 1M.

| Left out | Scene tests | Worst fit, over the full search's | Verdict |
|---|---|---|---|
| Fine contests, faint contests, folds, unfolding, rides, regrowing, free escapes, or the second try with one find | One fails for each | | Kept |
| Splits | Pass, with wide contests on | 0.991 on `drift`, with 22 full refreshes for 14 | Kept |
| Wide contests | Pass | 1.0000 on both | **Deleted** |
| Random crossings | Pass | 0.9994 on both | Kept: [a load of real logs](escapes.md) gains 4.7% by one |
| Earned escapes, or escapes from nothing | Pass | 1.0000 on the logs | Kept: [one host's logs](escapes.md#the-rule) fell to 0.968 without, and these streams have no ride |
| Parting, or the extra sweeps of a find that lost its negative part | Pass | Not run | Kept, on [their own study](nonnegative.md) |
| Sweeps after a large gain | Pass | 0.9998 on `drift` | Kept: they are for [the rows](core.md) |

So only one move could go. Wide contests were built for drifting communities before splits were, and have won nothing since.
The scenes are too few to condemn the five that passed: each has an earlier study in which it was needed, and those studies take hours.

## One budget

Each dear move now earns *tries* as the tensor changes, at its own rate, and the free work of a small tensor buys more. A try that gains costs nothing, and a large gain makes the move earn eight times as fast for a while.
The rates are the old marks', so this is the same search in one rule: on the two streams the fit was 1.0000 and 0.9993 of the old one at worst, and 64 versions of `bench/sudden_fit.py` (seeds 8101 to 8104) had 0.9987 or more of a refit.

A bandit over all moves, by gain for each sweep, was dropped on paper. Most moves gain nothing in a thousand refreshes and then 5% once, so their average says nothing about when they are needed.
