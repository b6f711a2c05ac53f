# small_scans_among_many_hosts_stay_below_98

**Found by:** a model testing [the fix for small scans in noise](small_scans_in_noise_stay_below_98.md). 0.4.0 has it too.

**How it showed:** With strays among 150,000 hosts a side, thirty small scans got no components, and the idle version had 0.95 of a refit's fit.
At rank 128 and [a fit of 0.27](small_scans_above_a_quarter_stay_below_98.md) it had 0.977.

**Cause:** That fix relied on a random contest, which the first tensor has too many rows for, and the second too good a fit. Ordinary contests miss such scans.
They draw seeds in a sample of 200,000 cells, which cuts a scan's fibers down to a few cells. Only 5 seeds in 32 go by fiber, and the many strays outweigh the few scans for those.
A contest that finds one scan then gains too little for the search to go on.

**Fix:** *Fine contests.* One pass sums what is missed along every fiber, into a hashed table. A second keeps the 50,000 cells with the largest sums, and all seeds are drawn by fiber among those.
They are held at any fit and any number of rows, if light patterns could matter, and go on while they gain 2% of the allowance. Both scenes then had 1.000.
Looks missed such scans too, and opened the gate at 0.893 in a tensor of 2.5 million cells. So they add such seeds to their own.

**Test:** `src/cp/light_patterns_test.cc`.

**Cost:** A model with such weak components pays two more passes and one more party of scouts in nearly every full refresh and in every look, and 16 MB. The rules for random contests are as they were.
