# The stages of CI

## The problem

CI took 19 to 22 minutes on 32 cores, as five stages in a row: the linters, the build, the unit tests, the tests on real nodes, and the known issues.
Eleven of those minutes were pytest on eight workers, which mostly wait for timeouts and leave the cores idle. The simulation never ran under the sanitizers.

## What changed

| Change | Measured |
|---|---|
| pytest has a worker for every two cores, and not every four | 841 s on 8 workers, 811 s on 10 with a sixth more tests, and 589 s on 16 |
| The unit tests run beside it, at a lower priority | Their 173 to 385 s are hidden |
| The linters run beside both, at the lowest priority, with their own build folder | Their 577 to 851 s are hidden |
| 200 seeds of the simulation run under the address and undefined-behaviour sanitizers | 339 to 604 s, also hidden. From nothing the build takes 29 minutes of processor time, and a seed 2.5 s |

The whole took 699 s. Each figure is one run, with a warm compiler cache, on a machine that other builds and tests kept at a load of 30 to 80. With under 16 jobs the stages still run in turn.

## What was not changed

- The known issues still run last and alone, for about 90 s. They fill memory and disks on purpose.
- The tests keep their limits. More workers are safe only because they wait on conditions: three whole runs under that load had one failure, and that was a test which sent an argument that is now refused.
- Reusing the fuzzer's build for the sanitizers would spare a preset, but it also counts every branch, which the simulation does not need. It was not timed.

The longest single test is that of forgotten ids, at 240 s. The next gain would come from starting it first.

## A failure that the log did not show

One whole run failed although its tests and linters had passed, and only the end of its log was kept. That left the sanitizers' stage, whose 200 seeds all pass by themselves.
A seed was taken for hung after 600 s by the clock, and the stage runs at the lowest priority. Seed 54 takes 83 s of processor time there, and the next longest 33 s. So it fails once it gets under a seventh of a core, and in two earlier runs the stage had taken 679 and 1,089 s.
That is the likely cause, and we have not seen it happen. The limit is now 600 s of processor time, which catches any loop. We thought that a seed never waits for real time, but [it can](review-of-changed-tests.md#sites-limits-and-a-seeds-time), so one that is idle for two minutes is ended too. And a run now ends with the last lines of each stage that failed.

## What a whole run found among the changes of a day

Each had passed the tests that its author chose.

| Failure | Cause | Change |
|---|---|---|
| A crash in `HastyUpgrade`, seed 2 | Slices that were kept up outlived a store that had since lost its labels, so a draw read past their end | They are read again if the store has fewer labels than they have sums |
| A batch of 100 rows cost 0.8 to 1.5 MB between nodes | Each pause began a search for patterns, whose bytes follow the open hours | So few entries wait for a pause of 45 s |
| `test_a_small_replacement…` waited over 120 s for its first version, at a load of 300 | That refresh is one background thread on 330,000 dense rows. Alone, the test took 60 s of processor time, and 42 s before these changes, in one run each | The test runs after the C++ tests, with its limits as they were. The refresh's cost is open |

The tests' folders also took 40 GB by the end of a run. Those of tests that pass are now deleted.

The next whole run found the root of a full cluster 0.5 MiB past its limit of 120. Its peak had risen from 112-114 MiB to 115-120. We guessed the search's core, and then the patterns: a core of half the size changed nothing, and neither did no patterns.
The heap's peak was the same as before, and the mapped files had grown by 4 MB, which came with libcurl and cjose. A node now sets 6 MB more aside for its program, and the peak was 111 to 113 in eight runs.
