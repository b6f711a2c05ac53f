# Findings read the whole model

**The problem.** The obvious rule takes one component as one actor, and classes it by the shape of its columns. That holds on
generated streams. On real logs it does not: at rank 32 the labelled scanner took 13 signed components, because it tries other
ports in each hour, and the published beacon shared its component with two unrelated callers.

Those logs are also close to matrices (one destination, or one source), where CP is not unique. Streaming leaves components
rotated, and at times degenerate: one label holds 0.98 of its column in some 25 components, whose weights cancel (their norm was
455, against 118 for the model). Such models fit as well as clean ones or better, so the fit promise does not rule them out.

| Rules | Commit | On a three-node cluster |
|---|---|---|
| Group each component's sources, gather a scanner's components, and check the result against the sum of all | fa0a33e | Right on every offline refit of either capture. Missed the beacon in 3 of 5 streamed runs. |
| Rank a target's callers by the summed model, and project sources onto it | 52e36c4 | Found the beacon every time. Missed the scanner in 7 of 26 runs: in those examined, port 23 dominated its components. |
| Project every mode at once | not kept | Found the scanner in the five saved failures, but gave 7 to 13 false scans in each: bystanders matched the old, degenerate port column. |
| Project the modes in turn, once | not kept | Clean on those five. Two degenerate models of the other capture still gave 2 and 7 false scans. |
| The same, three times, which is rank-1 ALS against the model | adbb6c2 | None of those false scans. Beacon and scanner in 20 of 20 new runs. |

The wrong guess was that offline refits stand in for the engine. They are clean, and hid both failures. The engine's refresh also
began to hold back cancelling components before the last 20 runs, so the saved models are the evidence that the rules cope.

**Factors only.** Stored cells would settle a beacon's steadiness exactly, but they move on after a version, so two nodes could
disagree, and each version would cost a read of tiles. The strongest 256 labels of each column and the time factor are enough.
A first request took 40 to 50 ms at rank 32 on a busy machine, and a cached one under 2 ms. Cells are read only for a drill-down.

**Crowds.** Every client of a service shares its component's time column, so each looks steady. The first rules took three small
services for beacons on a tuning stream. A crowd now has to be alike and within 1.5%, which a planted botnet is and a working day
is not.

**Hiding** first removed a known-good host from both ends of a finding. Then hiding one's own network hid every scan of it, so a
scan's targets now stay.

Tuning used the two captures and generator seeds 1 to 3. The figures in docs/findings.md are from seeds 101 to 103.

## Measured again for 0.3.0

Over the eight rows of [the manual's table](../docs/findings.md#accuracy), 8144895 found 107 port scans, 126 host scans and 39 beacons.
The run before it had found 109, 119 and 41. The largest fall was in `one-off-flood`, from 11 port scans to 9. False findings went from 8 to 6,
and are now all beacons at rank 128.

The 72-hour capture's widest scanner, 165.154.254.36, was in no finding in two runs of two. It tries about 40 new ports an hour, which is a diagonal of
port against hour and so has no low rank. In the run that we examined it led the heaviest components, whose port columns were mostly 22 and 80,
and 17 of the 32 had no stored cell to drill down to. We tried no remedy.
