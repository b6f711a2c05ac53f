# An inventory of what the model leaves out

## The problem

Three scenes broke the 2% although refreshes ran [refits for decisive patterns](decisive-patterns.md). They had three causes in common.

- Refits ran only if one pattern outweighed the allowance. Beside a few large services none does, though fifty together have twenty times it.
- Folds knew one shape: three patterns in two signed components.
- A party of 32 scouts samples a hundred patterns, and so seldom has all of any one group.

Plain ALS has none of these limits, since its columns start on all labels at once. It has another: it must get every group right in one start.

## The decision

Random starts are run on each group by itself, from Gram matrices, where they read no cells.

1. Parties of scouts go to the cells that no earlier find covers, until one adds nothing. Only a seed and a sketch of 64 numbers a mode are kept of each find.
2. Terms cross if they outnumber their directions in every mode. That is a lower bound on the components that they need, and it knows no shapes. Groups are grown greedily by it, up to eight components.
3. The scouts of the best groups go out again. Each group is fitted at each width that could pay, and the challenger is judged on all cells.

Probes and looks take an inventory too if their finds could gain 0.4 of the allowance by sharing components. So the first version that covers the patterns waits.

| Option | Outcome |
|---|---|
| Whole refits whenever all omitted patterns together are decisive | Not built. The standard stream would always qualify, and the refits of `verify` had passed both signed scenes at least once |
| Folds of four | Not built. Five would be next |
| Keep the rows of all finds | Rejected on paper: up to 32 times the memory of one party |
| Single blends in every contest | Tried and undone. It broke `BroadPatterns.ANewServiceIsNotLostAmongWeakerFinds`, probably as a blend of blocks spoiled the broad find that held them all |
| Seeds from the long fibers of all cells, always | Two more passes. They are now made only if a useful pattern would have under 16 cells in the sample |

## The study

`bench/large_fit.py` on seeds from 30 on, which were not used in tuning. One seed in six now gives a new kind of scene, with random webs of weak scans, so those seeds mean other scenes than in earlier entries. The aim was 1,000 versions, and time ran out. Scenes that had not ended are not counted.

| Factors | Scenes | Versions | Over a million cells | Under 0.98 | Worst | Fit error |
|---|---|---|---|---|---|---|
| Signed | 33 | 404 | 404 | 0 | 0.9887 | 0.0003 |
| Nonnegative, before the last fix | 20 | 241 | 241 | 2 | 0.9721 | 0.0001 |
| Nonnegative, after it | 11 | 135 | 135 | 0 | 0.9938 | 0.0010 |

The two misses were seeds 30 and 48. In the first, three components should have become one blend and two services. We first blamed the lead that a fold must have, and lowered it, and then a miniature's noise. Neither helped. The residuals of older blends outweighed the services in the inventory, by negative entries that the model could not use. With those discounted, both scenes have 1.000.

A later build ran twenty new scenes, which makes 1,025 versions in all. **Three were under 0.98,** of which [the last is open](bugs/nonnegative_version_misses_a_tie.md).

| Factors | Seeds | Versions | Over a million cells | Under 0.98 | Worst | Fit error |
|---|---|---|---|---|---|---|
| Signed | 88001 to 88010 | 122 | 122 | 0 | 0.9971 | 0.0000 |
| Nonnegative | 88011 to 88020 | 123 | 123 | 1 | 0.9765 | 0.0000 |

On the new kind of scene, NumPy's signed refits are a weak judge: versions often lead them by 10 to 25%. `CrossingPatternsTest` compares with the planted optimum instead.

## The cost

`fit_study --entries 12000000 --hours 8 --batch-entries 200000 --checks 0`, once each on a busy machine, in microseconds of processor time an entry:

| | Rounds | Probes | Looks | Full refreshes | The whole run |
|---|---|---|---|---|---|
| Before | 0.96 | 0.40 | 2.06 | 5.96 | 130 s |
| After | 0.96 | 0.40 | 7.61 | 9.18 | 232 s |

The number of each was the same. The time goes into scouting the same omitted services again and again. Keeping an inventory from one look to the next should win much of it back, and was not tried. Inventories read the miniature, so their share should fall as the tensor grows. Nothing larger was timed.

## Limits

An inventory ends after 32 parties, and lists no pattern of under twenty usual cells. A full refresh takes none if memory is short. Finds are fitted apart, so those that overlap can promise a fold that then loses.
