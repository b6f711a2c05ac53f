# small_groups_among_lasting_pairs_stay_below_98

**Found by:** a model testing answers. 0.4.0 has it too.

**How it showed:** Among 400,000 cells of stray pairs that each last 12 hours, most of thirty groups of 4x4x4x2 cells got no component. The idle version had 0.925 to 0.978 of the seeded refit.

**Cause:** Fine contests ranked cells by the sum of their fibers, and a group's are shorter than a pair's. Usual contests find a group now and then, but gain too little to go on. The seeded refit goes on regardless.

**Fix:** The sieve also passes the cells whose fibers have the largest product, which is a block's energy. Half of the fine seeds are drawn by that. A fine contest that fails is followed by a usual one, and the search goes on if that gains.
Small tensors get these contests too, and so does any model with a fit below 0.25. A cluster that may hold a node of 0.4.0 holds none, as before.

The scene now has 1.014 of the seeded refit. Thirteen variants, from 11,000 to 2.6 million cells, had 0.993 or more of a model with a component for each pattern.

**What failed:** With hashed sums and a cube of the product, groups of 36 cells among pairs of 12 were still missed. Collisions multiply, so the draw now uses exact sums, and the eighth power.
The sieve's sums are still hashed. Groups with two to four times the energy of pairs of 72 to 120 cells mostly get no component. The seeded refit misses them too, and five such scenes had over 0.99 of its fit.

**Test:** `GetComponentsAmongLongerFibers` and `GetComponentsAmongLongerFibersInASmallTensor`, in `src/cp/light_patterns_test.cc`.

**Cost:** Up to two more parties of scouts in a full refresh of such a model, and up to 150,000 sifted cells in place of 100,000. [The other fix](small_scans_pass_the_probe.md) has figures for both.
