# Tests that fail by chance

## The problem

CI refused a build for [one failure](bugs/half_seated_cluster_elects_nobody.md) in 1,635 tests. To find others, we ran the Python tests at a low priority on a busy machine, and recorded what share of its patience each wait and request used.
At a load of about 60 to 380 on 32 cores, six failed. On a later build at a lighter load, none of 1,645 did, though the race of the overload test was still there, and used 59% of its patience.

## What we found

| Test | Cause | Outcome |
|---|---|---|
| Any on test hosts | Founding takes 3 s of a request's 5. After a late answer, every retry got 409. That hit 5 of 30 starved clusters. | A retry accepts 409. |
| The relays of rows fail | [A wrong count](bugs/lagging_forwarder_denies_dropped_rows.md) | Fixed in the node. |
| That one, and a minority under a flood | A finding named a birth in a version that never listed it. | Fixed in the node. |
| Overload is refused | See below. | Replaced. |
| A cluster that filled without its smaller node | A full cluster shows its refusal while it publishes, so the test allowed a version 10 s. | It has the usual patience. |
| A planned stop sends no sealed cells | A batch was overtaken, and came after its hour was sealed. | It loads hour by hour. |
| A minority pauses | The paused nodes died in the second in which the shell that had put the run in the background ended. That happened again in another test. | We take it for no fault of the node. |

## Overload

A node reads only as many bodies as it has room for. So it refuses only once hundreds of batches await a round, which at rank 32 and 130 MB depended on luck.

| Form | First 429 |
|---|---|
| As it was | None in 120 s, twice of twice on two cores. After 105 s on five. |
| Followers pause in turn (a8bfdd7e) | After 45 s once, and three runs had not ended after 70 s. A paused node probably collects the senders. |
| Batches of twice the size | None in a flood of 12 s |
| Rank 128 | After 14 s, but the next version took 78 s |
| **Rank 64 and 110 MB** | **After 1.1 to 5.3 s, in six runs on two to five cores** |

## Cells at the ends of lossy links

A node that returns gets tiles only if the others hold over 2,400 cells each. So c09f37a6 gave the wide test 195,000 cells, demanded tiles and cells again, and looked after each step, not after eight.
That form passed its one run, and one that looked after eight passed four. This was too few to trust, so the test still counts only rounds, in which form it passed 10 of 10.

We first blamed the larger tensor for passes of 160 to 180 s. The small one takes 135 to 165 s on the same starved cores. There the test has no time for a second pass.

## Waits that are still long

| Wait | Share of its patience: heavy load | Lighter load |
|---|---|---|
| Two cheap batches on eight nodes | 66% | 33% |
| A backup of the history | 64% | 33% |
| The refusal of a spoofed flood | 55% | 50% |
| A small replacement takes a batch | 55% | 19% |
| A clone stops, which took 15 s both times | 38% | 38% |

## A follower that looked late at a copy and truncate

`RotationTest.AFollowerSendsEachRowOnceThroughOutages` failed once in a whole run, with one split row unsent and an error that said so. The test claimed to rotate as logrotate does, but it closed the log between the copy and the truncation, as a script does.
If two writes then follow before the follower looks, it cannot tell whether one fell between the steps. It reports that one may have, as the manual says.

| With looks 30 ms apart, and 40 ms between the readings of events | Runs that failed |
|---|---|
| The log is closed after its copy | 4 of 4, each with that error and one row |
| It is held open through both steps, as by logrotate | 0 of 4 |

The test now holds it open. Its seeds, times and assertions are the same.
A second reader found that no test then covered a line that a script's rotation splits. `AFollowerJoinsALineThatAScriptHasSplit` does, with the one later write that the follower can always account for. It passed 96 of 96 runs, 16 of them with such slow looks.
