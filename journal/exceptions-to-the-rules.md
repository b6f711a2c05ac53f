# Exceptions to the rules of findings

**Problem.** Seven attacks met the manual's rules and were dropped or misjudged. Each fell under an exception that guarded against false alarms, and the manual named none. The tests' brute-force program had the same exceptions, so it could not show them.

**Decision.** Each exception was narrowed, or became a lower score. The pages in `bugs/` have the details.

## What it cost in false alarms

One node, one run each, on seeds that no rule was tuned on. The runs have all changes together, so the causes named below are by reading.

| Run | Before | After |
|---|---|---|
| `hunt_accuracy`, seed 7301, two days: attacks listed | 64 of 64 | 64 of 64 |
| Harmless in any kind's top ten | 0 | 0 |
| Harmless beacons | 229 | 240: ten more lone pollers and a fleet, likely by their exact counts |
| Harmless distributed scans | 0 | 1: passive FTP, on high ports |
| `findings_accuracy`, seed 7302, 30 million entries: attacks listed | 16 of 16 | 16 of 16 |
| False scans | 0 | 0 |
| False beacons | 26 | 22 |
| The capture `one-host-72h`: findings | 211 | 215. The four new ones may be replies, and come last |
| The capture `three-hosts-labelled`, and the sample of nfdump | 27 and 0 | 27 and 0 |

So no rule in the manual had to be narrowed. `survey_bench 8000000 24 1`, twice each on a busy machine, took 95 and 102 ns a cell for a full survey before, and 96 and 101 after.

## A sweep and its guesses in one load

| Option | Outcome |
|---|---|
| Call any fibre a probe that began lightly | Rejected by reading. A poller whose first bin is partial would meet the rule for good at a full score. Fed by the hour, it comes to look like a monitor |
| Survey each prefix of a load's bins | Rejected by reading. It multiplies a survey's cost by the bins |
| **Judge the grown fibres beside the probes, and hand the result to the hold** | It takes no further pass for a source that has no such scan. Sixty drawn scenes give the same hosts, flows and score, cut by the hour, in two, or not at all |

For a distributed scan, grown fibres count in the shares unless they look like a monitor's or a job's. At first such a scan then stayed until its guesses expired, which two tests of the hold caught. It now names its last bin of probes, as a held one does.
