# Two tests of the console failed by chance

CI found both in one run, on a commit that had just passed all of it on another machine.

**A renewed certificate.** The test starts two clusters in turn, and signs in to each. Each takes one of 74 blocks of ports at random. When both drew the same block, the tab still had its token for that origin, and no dialog came. With two blocks to draw from, the test failed at the first try. It now clears the tab's storage between the clusters, and passed with those two blocks. The product was right.

**Components that cancel.** The test sent sparse random traffic in 24 batches, and waited for a model in which some components cancel. The traffic had a seed, but the model depends on how the batches meet the refreshes, and nothing forces such components. In the failed run the page named none for two minutes. We did not keep that model, so the cause is inferred.
The test now sends three crossing scans in one batch, which two components can fit only by cancelling. It is stricter too: the page must name exactly those two, and list the third.
