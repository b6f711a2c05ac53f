# The margin of small nodes

## The problem

`test_a_full_cluster_publishes_after_losing_two_of_five` has nodes of 120 MiB. Its peak was 111 to 115, and once [past the limit](ci.md#what-a-whole-run-found-among-the-changes-of-a-day).
A node trims its spilled pages at 102 MiB, so something that cannot spill took the rest. Samples of `/proc` every 5 ms showed that four nodes stayed at that line, with 63 MiB of heap. Only the root passed it, with 88.

## Two causes

1. **An idle node had 26 MB of its program resident.** The static initializers of 775 files lie all over the program, and each fault maps its neighbours too. That is the likely reason why 12 of its 13 MB of code were in, with the tables of some 70 libraries. A node now gives all read-only pages back once it has started, and 14 MB return under a small load.
2. **The root held an inventory's Gram matrices twice,** as they were and as cosines, at 15 MB each. Eigen takes them from `malloc`, so they cannot spill. The cosines are now made in place, with the same bits.

| The test's peak, MiB, one figure for each run | |
|---|---|
| Before | 113, 115 |
| With the first change | 107, 108, 109 |
| With both | 102, 102, 102 |

The first gave 6 MiB and not 12, since spilled pages take the place of the program's until the trim.

## The 6 MB for the web libraries

`kWebLibraryBytes` had a second reading. The figure was right: an idle node had 37 MB, and the plan 36. It treated only a symptom, though, as the root's heap was the larger cause.
An idle node now has 26 MB. We kept the 6 MB all the same, for the pages that TLS and a sign-in bring back.

## What is left

An inventory may list 1,024 patterns, whose matrices take 35 MB that cannot spill. Its columns could be made on demand from the sketches, at 64 times the work for each.
