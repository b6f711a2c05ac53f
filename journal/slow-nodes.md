# When a slow node is worth losing

## The problem

The leader barred a node that had worked four times as long as the others in any 12 s without a version. That was tuned on tiny simulated tensors,
where a bar costs nothing. On 32 machines it barred the last node to finish a recovery, 125 s in, with no fault injected. No version had been published, so the
next attempt rebuilt every tile again, and the first version came after 270 s. Two loads on nine machines also lost a node that way or by the rule for slow rounds.

## The choice

Waiting costs time as it passes, and a bar costs a known amount at once. That is the problem of renting or buying, and its usual answer is at most twice as bad as
hindsight: wait until the waiting has cost as much as the bar would. A bar costs the work that the others have done since the last version, and the rebuilding of
the node's tiles, at 100 ns a cell. All three rules for slowness now wait that long, and a node that is not recovering sheds tiles meanwhile, which makes its bar cheaper.

We rejected two others on paper. Never barring a recovering node lets one sick machine hold a restart up for good. Longer fixed times would be wrong for one size
of tensor or the other. The new rule was tested in `suspicion_test.cc`, on the reports of the case above.

A soak then showed a sound root barred for its links after every partition, for twice as long each time. With no majority anywhere the attempt breaks, and everyone accuses the root, which they all wait for.
A new leader now weighs no accusations about an attempt that it finds broken.

## The rules in 0.6.0

The cluster computes in step, so it takes work away from a node that holds the others up. [The journal](under-stress.md) has measurements.

| Case | What happens |
|---|---|
| A node computes slowly | After 8 s of long rounds it sheds a sixteenth of its tiles every few seconds, and keeps the rest if it recovers. It loses them all after 20 s, or if no version appears for 12 s while nodes with at least a third as many tiles wait for it. These times are five times as long at 1,000 nodes. It is also borne with until it has cost the others more than its loss would: all work since the last version, and 10 s for each 100 million of its cells. |
| A node has lost its tiles | It is tried again after 15 s at first, and after up to 8 minutes if that repeats. One that still loses packets, wakes or answers late, or cannot write stays out. |
| A node answers late, for a slow link or frequent pauses | It loses its tiles if no version appears for 8 s, while its usual delay is over 100 ms plus four times the median node's. Both limits grow with the cluster. |
| A node's disk hangs | It loses its tiles once a batch's fragment has waited there for 10 s plus four times as long as at the median node. After 5 s it queues no more than 32 MiB of them. |
| A link passes small packets only, as with a wrong MTU | It counts as cut. |
| The computation restarts, and fails again before a version | No node is added until one appears, unless it is needed. A node that drops out of two such tries within a minute loses its tiles, as does one whose messages keep getting lost. From the fourth failure with no known cause, nodes are left out in turn. |
| A peer's name has several addresses, or is slow to look up | Each address is tried, beginning with the last that worked. The last answer stands while look-ups are slow or fail. |
| A worker falls silent | It is awaited longer while much is unpublished, since that work would be repeated: a second for each million entries a worker, and 30 s at most. |
| A connection goes dead | It is given up after 5 s, or after 14 s if probes show that its link is sound. Both grow by 10 ms a node. |
| A node loses packets | It loses its tiles once more than f of its links are lossy, or above 64 nodes most of the 8 that it samples. There, messages go round any other lossy link after a few seconds. A node that loses many packets answers batches with 503. |
| Every link loses a few packets | Publishing slows. Above 64 nodes a stalled connection looks like a cut link, and may restart the computation. |
| The leader has cut links, above 64 nodes | It stays while it has a sound majority, and steps down if it has none or loses packets. The nodes that it cannot reach answer 503, and lose their tiles. |
| Links are cut, above 64 nodes | The computation restarts once, and goes round them. A node that no detour reaches may be left out only after a second restart. A node whose link to a batch's writer is cut turns to another writer after a few seconds. |

## The root as the measure of another

With two starved workers, the one that was not the root [was called slow](losing-a-machine.md#the-changes). A root's work in refreshes, checks, searches for patterns and surveys is not held against it, and so was not reported at all. But of two workers, the root is the only measure of the other.

The real runs had three nodes on one busy core, and one was killed under a feed. The three builds ran side by side, with seeds 9103 and 9104. The simulation slows both workers alike during a refresh.

| Design | Real runs with a false bar | Simulated, 1,000 and 2,000 times slower | 4,000 | 8,000 |
|---|---|---|---|---|
| The root's surveys do not count | 2 of 2 | Sheds, and at 2,000 is barred | Barred | Sheds |
| They count, as in 0.7.0 | 2 of 2 | No verdict | Sheds | Barred |
| **The root reports that work apart, and it counts when the root is the measure** | None, and no shedding | No verdict | No verdict | Sheds |

**We took the surveys for the whole cause.** They only made it come sooner: in two less starved pairs of runs, a worker shed tiles only when they did not count. Refreshes had the same fault before.

We did not build two other options. If such work counted on no node, nothing would find a slow node in a refresh. If the root were never the measure, nothing would find a slow one of two.

The price is one more field in a report. A root of 0.7.0 does not send it, and is judged as before. At 8,000 a step takes 1.6 s, which is about a whole window. That is the likely cause of what is left, and we did not trace it.

The tests are `Stalls.OfTwoWorkersThatAreStarvedAlikeNeitherIsCalledSlow` and `Stalls.AWorkerThatIsFarSlowerThanItsOnlyPeerTheRootIsCalledSlow`.

## Held up, and not merely waiting

Shedding is gone, since [shares follow speed](shares-by-speed.md). The bars remain, and they still cost loads their refreshes. On 48 machines one that answered late was left out three times in one load.
The rules weighed a bar against the time since the last version, but a load puts versions off by itself. So any refresh that outlasted the price of a bar lost its latest machine, and began again.

The leader now counts only the time for which the workers are *held up*. Each second adds one, and each second of the median worker's own work takes eight off, down to zero. On real machines that worker computes for a fifth to a half of a load, so the count stays at zero. All four rules for slowness go by it.

| Case | Before | Now |
|---|---|---|
| Five simulated nodes in a long refresh, of which one answers 250 ms late (`Stalls.ALongRefreshKeepsANodeThatAnswersLate`) | Left out | It stays |
| A node at a third of the speed ends a load's refresh alone (`ANodeThatIsThreeTimesSlowerMayEndALoadsRefreshAlone`) | Left out, also in a real run with even shares | It stays |
| Late, pausing or far slower nodes under a feed (`HalfBroken`, `Traps`) | Left out | The same, within the same limits |

We did not give smaller clusters the patience of those above 256 nodes, which put a bar off by up to ten minutes. It only moves the loss, and from the middle of a load into its refresh.

A node is taken back only after a version, as before, so its return repeats little. The price is that a node which halves the pace of a load, by lateness alone, stays until the load is published.

With shedding went the rule that the third shedding in ten minutes is a bar. `Stalls.NoneOfManyWorkersThatAreStarvedAlikeIsLeftOut` starves 2 to 9 workers alike, with steps of up to 1.6 s, and neither the root nor any other is left out.
