# fine_miniature_is_refused_and_scans_stay_below_98

**Found by:** a model testing [the fine miniature](light_pairs_add_up_below_98.md), which caused it. No release has it at these sizes of scan.

**How it showed:** 2.5 million cells with a fit of 0.03 got thirty scans of 200 ports. The idle version had 0.88 to 0.97 of the fit of a model with a component for each.

**Cause:** The model called for a fine miniature. In that every stray's host is heavy, so it was refused, and there was none at all. Random starts were then drawn only in
the model's core, which lacks the scans' hosts. Contests missed the scans for [another reason](small_scans_among_many_hosts_stay_below_98.md).

**Fix:** A full refresh then searches the usual miniature, and after that all cells. Looks do not fall back on it, since it cannot vouch for light patterns.
With fine contests too, the scene has 1.000, as it has with scans of 60 ports, which 0.4.0 misses.

**Test:** `src/cp/light_patterns_test.cc`, `GetComponentsIfNoFineMiniatureWouldBeSmall`.

**Cost:** Each full refresh of such a tensor searches twice.
