# drifting_stream_sticks_below_98

**Found by:** the study of pinned versions (K7), and then a model testing the fit and the factors.

**How it showed:** On the `drift` stream an idle cluster stayed at 0.978 of a refit's fit.

**Cause:** A second component for the strongest community would have gained twice what the weakest held. No seed led to
it, since the model already had its cells.

**Fix:** Scouts start from the components' own columns, with the sign changed from some hour on (`src/cp/splits.cc`). A
component whose scout promises enough is cut into an early and a late copy. The wide model is swept twice and pruned.
Below a fit of 0.25, looks send such scouts too. The script now ends at 1.000. On seed 907, where K7 was first seen, the
worst of 12 pinned versions above 2M cells had 0.994.

**Test:** `src/cp/search_test.cc`, `ACommunityThatDriftsGetsASecondComponent`.

**Cost:** One more scouting in each full refresh, and three sweeps when a split is tried.

**Wrong guesses:** Letting such a scout join an ordinary contest gave a component of mixed signs, from which only a long
run of ALS reached the real split: 0.981. Taking an eighth of the ordinary scouts for it made
`BeaconsDoNotHideAScanOfManyPortsOnManyHosts` fail, so they are sent apart.
