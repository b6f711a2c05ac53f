# k21_small_node_refuses_for_good

**Found by:** a model testing cells and memory (K21)

**How it showed:** A node of 600 MB refused for good while it held under 45% of its limit, and had never held 80%.

**Cause:** The rise of a young tensor's refresh is partly fixed, and was scaled up with the share. Only new entries replaced it, and a node that refuses gets none.

**Fix:** An idle cluster runs a full refresh. Once a node has seen one of its present share, it stops scaling older rises up to that, unless its peak has already come near its limit.
Two nodes of 600 MB then took 3.8 and 4.1 million cells in 195 s and were still growing, with peaks of 497 MB at most. Before, three runs had reached 1.9 to 2.8 million, in 100 to 120 s.

**Test:** `HeadroomTest.AYoungTensorsRiseIsNotScaledToAShareThatAFullRefreshHasSeen`, and `ANodeThatHasComeNearItsLimitGoesOnScalingIt`.

**Wrong guesses:** We took small nodes' early refusals for mostly an error of the estimate. But a node of 300 MB that refuses with 70 MB resident had peaked at 245 to 278 MB in five runs: its
refreshes do take that, at about three times its unpacked rows. Our first fix left out the test of the peak, and such nodes reached up to 296 MB.

**What is left:** A node keeps a quarter more than its greatest rise, so one can still stop with a peak a little under 80% of its limit.
