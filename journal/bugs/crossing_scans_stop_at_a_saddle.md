# crossing_scans_stop_at_a_saddle

**Found by:** a model testing the answers. 0.4.0 has it too.

**How it showed:** A host scan, a flood and a port scan crossed in one cell, and came in turn beside 30 services. The idle cluster stayed at 0.85 of a refit's fit, or 0.56 at rank 2 with no services.

**Cause:** Two components that cancel can hold all three. But while each holds one and they do not cancel yet, ALS is at a saddle, and the refresh ends. The third is too weak to win a contest.
[The earlier fix](crossing_scans_stay_unconverged.md) only helped once ALS had left the saddle. Probes and looks also took the third for harmless, since it was weaker than every component.

**Fix:** The scouts find the third scan already. If a find lies in the span of such a pair in all modes but one, ALS of rank 2 on the three's Gram matrices *folds* it into the pair (`src/cp/fold.cc`).
That reads no cells. The result is a challenger like any other, and probes and looks count what it would gain.

| Scene, on real nodes | Share of the best refit, as the tester measured it | After the fix |
|---|---|---|
| Beside 30 services | 0.852 | 1.000 |
| The same with 100,000 strays | 0.960 | 1.000 |
| Rank 2, on one node and on three | 0.564 | 0.983 |
| Sixteen crossings at rank 32 | 0.522 | 0.998 |
| One batch of 460,000 cells at rank 2 | 0.639 | 0.985 |
| A model of 0.4.0, after the upgrade's refresh | 0.970 | 0.992 |

Scenes with the weakest scan first, with a weak flood last, and with three equal scans had 0.999 or more. At rank 2 a random start is still better, since the ridge and the charge for cancelling hold the model back.

**Tests:** `ScansThatCrossInTurnShareTwoComponents` and `ScansThatCrossOthersDoNotPassAProbeOrALook`, in `src/cp/search_test.cc`. The second also fails if only full refreshes fold.

**Cost:** The two components of a fold cancel, so they no longer show one scan each. Findings do not rest on components. A contest has one more message from the root.
In two runs of `fit_study --hours 8 --checks 0 --threads 1` on the standard stream, the numbers of probes, looks, full refreshes and waits did not change.
On a busy machine they took 77 and 78 microseconds an entry, before and after, for 2M entries after 1M. For 10M after 20M with seed 2 they took 14.4 and 13.2.
