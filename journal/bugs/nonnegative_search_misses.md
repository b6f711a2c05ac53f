# nonnegative_search_misses

**Found by:** a model studying [nonnegative factors](../nonnegative.md).

**How it showed:** Versions had 0.9787 and 0.93 of a refit. Among 151 versions of over a million cells, 0.6.0 had one of 0.959.

**Cause:** A large tensor got no refits, and from two million cells on it got neither nonnegative move.

**First fix:** It now gets both while a [decisive pattern](../decisive-patterns.md) is left out. One version of that entry's study still had 0.966: seed 618, at rank 8, just after a third crossing scan.
Where memory is short, or in a flood of spoofed sources, there are still no refits or escapes.

**Second cause:** We had guessed bad luck, but that version had 0.966 in every run. One component that blends three like scans that cross holds 4/3 of what any one of them does. A scout starts in one cell and stays on that cell's scan. Three random starts in twenty found both blends of the scene.

**Second fix:** A group from an [inventory](../inventory.md) may get a single component, in either kind of model. Audits weigh such blends too. A first version still had 0.966: it freed a component, but brought no find to take its place.

**Test:** The two tests of `CrossingPatterns`. The study found two more misses, which `ThatHaveComponentsAreBlendedBesideOlderBlends` stands for. `test_a_large_nonnegative_scene_of_near_ties` plays the first scene, which now has 1.000.
