# Crossing scans that start apart were never modelled

**Found by** a model testing [the inventory](../inventory.md).

**How it showed.** Crossing scans of six hours that started an hour apart left an idle version at 0.933 of a NumPy refit from the planted parts. `verify` passed it.

**Cause.** Columns counted as unlike from a squared cosine of 0.75 down. Five shared hours of six give 0.69, so time was a third unlike mode, and no group was tried.

**Fix.** `crossing_groups()` grows groups a second time, with times alike down to 0.35. These loose groups come after the others, and the fit of a group still decides whether it is folded.

We first loosened every mode. The sketches of 1,000 unrelated services then formed groups by chance.

**Cost.** Not timed. The second pass starts only from pairs that the two bars judge differently.

**Test.** `CrossingPatterns.NeedNotStartTogether`.

## Scans that overlap less

The bar of 0.35 suits scans of equal length that start evenly apart, since a fold of those gains nothing below it. But two components hold three scans as far as one column of time can, and that is more than two scans whenever two coincide and the third meets them at all.

A port scan and a flood in one hour, crossed by a sweep of three, four or six hours, left the first version at 0.950, 0.960 and 0.972 of the planted fit. That was in a replay, and not on real nodes.

**Fix.** Times now count as alike down to a squared cosine of 0.01, where a fold gains 2% of one scan. The other modes still decide what crosses. Three inventories of the standard stream chose no more groups than before.

**Not tried.** A sketch's cosine is off by about an eighth, so an overlap of a few percent can be missed in one inventory. We also only read, and did not run, the case of an audit that skips its inventory for a decisive pattern. That audit owes twice all changes since the last sweep, up to that pattern's energy, which bounds any fold's lead as well.

**Test.** `CrossingPatterns.NeedShareOnlyOneHour`.
