# Campaigns are found by targets

A campaign was a component of the findings' cells over source, destination and port, with every finding of which it explained a fifth. Three bugs showed that rank one is not the same as shared targets. One host's unrelated beacons have rank one, a distributed scan does not, and a wide scan bridges two that share nothing.

One option was to split only the lists of findings. But the component's labels would still have named the strangers, and the console takes its victims from those.

There are now three steps.

1. A nonnegative fit over finding, destination and port proposes groups.
2. Each group is split until any two findings have targets with a cosine of 0.5. Findings that are left over are grouped in the same way. A bar of 0.3 kept scanners of random halves of a network together, but [broke the promise](bugs/campaign_joins_scans_with_minority_overlap.md).
3. Each of the largest campaigns becomes a component whose entries are the norms of its own cells. Only the times are solved for.

The last step gives up some fit, since least squares would do better by dropping labels. The reported fit is still that of the model in the reply, which a test rebuilds. The time of the new steps was not measured.
