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
