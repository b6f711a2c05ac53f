# Crossing scans that start apart were never modelled

**Found by** a model testing [the inventory](../inventory.md).

**How it showed.** Crossing scans of six hours that started an hour apart left an idle version at 0.933 of a NumPy refit from the planted parts. `verify` passed it.

**Cause.** Columns counted as unlike from a squared cosine of 0.75 down. Five shared hours of six give 0.69, so time was a third unlike mode, and no group was tried.

**Fix.** `crossing_groups()` grows groups a second time, with times alike down to 0.35. These loose groups come after the others, and the fit of a group still decides whether it is folded.

We first loosened every mode. The sketches of 1,000 unrelated services then formed groups by chance.

**Cost.** Not timed. The second pass starts only from pairs that the two bars judge differently. Scans that overlap less are still not grouped.

**Test.** `CrossingPatterns.NeedNotStartTogether`.
