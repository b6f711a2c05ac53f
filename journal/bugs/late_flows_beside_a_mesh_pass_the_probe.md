# late_flows_beside_a_mesh_pass_the_probe

**Found by:** a model testing the answers.

**How it showed:** The scene is that of [late flows that complete many patterns](late_flows_of_many_patterns_pass_the_probe.md), but the late batch also has 17,000 sparse flows among 300 x 300 peers.
In 4 of 5 clusters the first version that covered it had 0.970 to 0.973 of a refit's fit. The next full refresh mended it.

**Cause:** `owed()` sets a probe's k-th find against the k-th weakest component. Most of a probe's seeds are drawn by what is missed at a host, which favours the mesh. So it found too few of the fleets.

**Fix:** Every probe adds the seeds that go by fibers, as only those of a model that called for a fine miniature did. None of 8 clusters then showed it, four of them at a poor fit.
Nor did any of 4 with fleets of one host, or of 4 with a mesh on eight ports. Without the fix 3 and 2 of those did.

A probe's finds are still a sample, so what it books is no bound. A mesh of pairs that last 18 hours, and so have longer fibers than the fleets, passed both before and after.

**Test:** `DoNotPassAProbeIfLateFlowsComeBesideAMesh`, in `src/cp/light_patterns_test.cc`.

**Cost:** A probe sends nearly twice the scouts, and clears a little less. Each row is one run of `fit_study --hours 8 --checks 0 --threads 1`, before and after, on a busy machine. The times are of probes, looks, checks and full refreshes.

| Stream | Entries, after a preload | Looks | Full refreshes | Batches that waited | Microseconds an entry | Of those, in probes |
|---|---|---|---|---|---|---|
| Standard, seed 2 | 10M after 20M | 98, 108 | 2, 2 | 24, 20 of 1,000 | 13.2, 17.1 | 1.7, 3.1 |
| Standard | 2M after 1M | 11, 11 | 143, 146 | 190, 191 of 200 | 78, 71 | 0.4, 0.5 |

A cluster's load and freshness were not measured again.
