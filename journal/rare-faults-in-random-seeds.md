# A rare fault gets a test of its own

`Random.KeepsEveryPromiseAndReachesTheRareBranches` plays 200 seeds, and demands that each of some rare events happens in one.
After changes that shifted the timing, none reached "an old disk could not reach those that remember". No promise was broken.

The nemesis draws that fault once in 29 times, and plays it only in a calm cluster of three or more. So the demand rested on chance,
and any change could fail it. The 200 seeds and their checks stay as they were. The fault is now forced, and demanded, in each of
15 seeds of `Random.KeepsEveryPromiseWhenAnOldDiskCannotReachThoseThatRemember`.
