# light_pairs_add_up_below_98

**Found by:** a model testing the answers. 0.4.0 has it too.

**How it showed:** 2.5 million cells at rank 128 got 124 pairs of hosts, each with 1/7,700 of the energy. Over half got no component, and the idle version had 0.96 of a refit's fit. So did rank 32 at a fit of 0.02.

**Cause:** A miniature kept a label for sure only from 1/5,000 of the energy on, whatever the model. Lighter patterns matter if the fit is poor and many components are weaker still.

**Fix:** `fineness_for` sets that bar so that all which it may miss could gain half the gate's allowance at most, given the components' worth. A model with no weak component keeps the usual bar.
A load has no model to go by, so a full refresh searches again if its result calls for a much finer miniature. The script's two scenes have 0.991 and 0.995.

**Test:** `src/cp/miniature_test.cc`, `ManyLightPatternsGetComponentsIfTheFitIsPoor`.

**Cost:** Only for models with such weak components. Their miniature is larger, or there is none and a full refresh takes the place of each look. Their load is searched twice. The bar stops at 1/64,000, which bounds the memory.

**Wrong guesses:** The lower bar alone left 4 of 14 pairs out. The sample that judges labels took at most one cell in 32, so it is denser for a fine miniature.
