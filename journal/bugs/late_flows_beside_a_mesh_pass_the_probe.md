# late_flows_beside_a_mesh_pass_the_probe

**Found by:** a model testing the answers.

**How it showed:** The scene is that of [late flows that complete many patterns](late_flows_of_many_patterns_pass_the_probe.md), but the late batch also has 17,000 sparse flows among 300 x 300 peers.
In 4 of 5 clusters the first version that covered it had 0.970 to 0.973 of a refit's fit. The next full refresh mended it.

**Cause:** Read from the code, and not traced. `owed()` sets a probe's k-th find against the k-th weakest component. The mesh draws most seeds, so few fleets are found, and the other places get a stray's energy.

**Status:** Open. No fix was tried for this scene. Adding the best find to the best rival for every component should book it, but that was tried for the earlier bug, and made so many versions wait that another test failed.

**Test:** `DISABLED_DoNotPassAProbeIfLateFlowsComeBesideAMesh`, in `src/cp/light_patterns_test.cc`, is expected to fail. It has 6,500 such flows, and fleets of one host. Two of its four seeds end at 0.970.
