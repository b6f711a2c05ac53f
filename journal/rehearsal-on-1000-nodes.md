# A rehearsal on 1,000 nodes

## The question

1,000 nodes have not run since 0.4.0. Pulses, the scheduler, checks on cores and deferred restarts have since been tried on 48 machines at most, and on 1,000 nodes only in the simulation, where a message costs nothing.
**Do 1,000 nodes on separate machines still found a cluster, take a load, keep a feed fresh and outlive a cut of nearly half? What gives way first?**
One machine cannot say, since its connections open at once and none of its nodes is late alone. The smallest rig that can is 100 small machines with ten nodes each, and a tensor of a billion nonzeros or less.
