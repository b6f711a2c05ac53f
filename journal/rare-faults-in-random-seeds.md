# A rare fault gets a test of its own

`Random.KeepsEveryPromiseAndReachesTheRareBranches` played 200 seeds, and demanded that each of some rare events happens in one.
After changes that shifted the timing, none reached "an old disk could not reach those that remember". No promise was broken.

The nemesis draws that fault once in 29 times, and plays it only in a calm cluster of three or more. So the demand rests on chance.
The fault is now forced, and demanded, in each of 15 seeds of `Random.KeepsEveryPromiseWhenAnOldDiskCannotReachThoseThatRemember`.

**Wrong guess:** That this could replace the demand. A model that reviewed the change found it less strict, since the forced fault
meets no others. So the demand stays, and the test plays seeds 1 to 400, which include the old ones.

Six blocks of 200 seeds reached the event 0, 8, 16, 18, 7 and 13 times, so the zero is unlikely. The reviewer found no cause in the
product: `forget()` has the same guard and odds, and was played 6 times in the first block.
